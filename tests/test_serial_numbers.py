"""An entry of the revocation list covers its member's earlier certificates, and no others."""

import pytest

from fallowmere.serial_numbers import (
    EPOCH_SECONDS,
    MAX_SERIAL,
    encode_cutoff,
    encode_serial,
    is_revoked,
)

NOW = EPOCH_SECONDS + 10**8
RANDOM_SERIAL = 2**63 - 5


@pytest.mark.parametrize(
    ("name", "serial", "expected"),
    [
        ("a", encode_serial("a", NOW - 10**7), True),
        ("a", encode_serial("a", NOW - 1), True),
        ("a", encode_serial("a", NOW), True),
        ("a", encode_serial("a", NOW) + 15, True),
        ("a", encode_serial("a", NOW + 1), False),
        ("a", RANDOM_SERIAL - 1, True),
        ("b", encode_serial("b", NOW - 1), False),
        ("b", RANDOM_SERIAL - 1, False),
        ("b", RANDOM_SERIAL, True),
    ],
)
def test_latest_entry_of_a_member_is_its_cutoff(name, serial, expected):
    revoked_serials = frozenset({encode_cutoff("a", NOW - 9), encode_cutoff("a", NOW), RANDOM_SERIAL})
    assert is_revoked(name, serial, revoked_serials) is expected


def test_serial_fits_64_bits_until_the_time_field_ends():
    assert encode_serial("a", EPOCH_SECONDS + 2**31 - 1) <= MAX_SERIAL
    for issue_time in (EPOCH_SECONDS - 1, EPOCH_SECONDS + 2**31):
        with pytest.raises(ValueError, match="issue_time"):
            encode_serial("a", issue_time)
