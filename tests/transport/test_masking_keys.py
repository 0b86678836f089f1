"""A masking key is bound to a certificate, and a bank masks only for coordinators of its authority."""

from datetime import timedelta

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.config import CoordinatorConfig
from fallowmere.errors import InputError
from fallowmere.masking.envelopes import EnvelopeError, Masker
from fallowmere.masking.keys import (
    AnnouncedKey,
    RoundMasking,
    create_context,
    decode_envelope,
    encode_envelope,
    encode_masking,
)
from fallowmere.protocol.records import MAX_ENVELOPE_BYTES
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.provisioning.lifecycle import renew_certificates, replace_key, revoke_members
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.masking_keys import (
    MASKING_KEY_FILE_NAME,
    PINNED_KEYS_FILE_NAME,
    KeyVerifier,
    load_bank_key,
    load_holder_key,
    read_pinned_keys,
)
from tests.masking.schedules import BANKS, LAYOUT
from tests.support.bundles import HOST, create_run, get_member_credentials

NAMES = ("c1", "c2", "c3", "c4", "c5")


def provision_members(directory):
    coordinators = tuple(
        CoordinatorConfig(
            name=name, host=HOST, port=port, etcd_client_port=port + 10, etcd_peer_port=port + 20
        )
        for port, name in enumerate(NAMES, 3)
    )
    provision(create_run(coordinators=coordinators), directory)
    return directory


@pytest.fixture
def directory(tmp_path):
    return provision_members(tmp_path)


def announce_keys(directory, names=NAMES[:3]):
    return [load_holder_key(get_member_credentials(directory, name)).announcement for name in names]


def verify_holders(directory, holders, pinned_keys=None):
    masking = encode_masking(RoundMasking(bytes(32), tuple(holders)))
    verifier = KeyVerifier(get_member_credentials(directory, "bank-a"), pinned_keys)
    context = verifier.create_context("run", 1, LAYOUT.source, masking, 3)
    assert context.digest == create_context("run", 1, LAYOUT.source, masking).digest
    return context


def create_envelope(directory, context, name="bank-a"):
    private_key, announcement = load_bank_key(get_member_credentials(directory, name))
    upload = Masker(name, private_key, 1).mask_upload(context, {"banks": np.zeros(len(BANKS), np.float32)})
    return encode_envelope(upload.envelope, announcement)


def test_key_outlasts_a_renewal_and_with_a_key_file_also_a_new_certificate_key(directory):
    def read_key():
        return announce_keys(directory, ["c1"])[0].public_key

    keys = [read_key()]
    renew_certificates(directory, ["c1"])
    assert read_key() == keys[0]
    replace_key(directory, "c1", None)
    keys.append(read_key())
    (path := get_bundle_directory(directory, "c1") / MASKING_KEY_FILE_NAME).write_text("ab" * 32 + "\n")
    keys.append(read_key())
    replace_key(directory, "c1", None)
    assert read_key() == keys[2] and len(set(keys)) == 3
    path.write_text("password")
    with pytest.raises(InputError, match="has 8 bytes, expected at least 32"):
        read_key()


def test_bank_refuses_holders_that_are_not_distinct_coordinators_of_its_authority(directory):
    first, second, third = announce_keys(directory)
    (foreign,) = announce_keys(provision_members(directory / "other"), ["c3"])
    (aggregator,) = announce_keys(directory, ["aggregator-0"])
    replace_key(directory, "c2", None)
    (second_again,) = announce_keys(directory, ["c2"])
    for holders, message in (
        ([first], "expected 3 distinct"),
        ([first, second, second_again], "expected 3 distinct"),
        ([first, second, replace(second_again, name="c3")], "the signer is"),
        ([first, second, aggregator], "the signer is"),
        ([first, second, foreign], "no valid signature"),
        ([first, second, replace(third, public_key=foreign.public_key)], "no valid signature"),
        ([first, second, replace(third, certificate=b"")], "no valid signature"),
    ):
        with pytest.raises(ProtocolViolationError, match=message):
            verify_holders(directory, holders)


def test_bank_encrypts_nothing_for_a_holder_that_is_revoked_expired_or_without_a_key(directory):
    renew_certificates(directory, ["c2"], timedelta(hours=-1))
    holders = [*announce_keys(directory, NAMES[:4]), AnnouncedKey("c5")]
    revoke_members(directory, ["c1"])
    encoded = create_envelope(directory, verify_holders(directory, holders))
    assert list(map(bool, decode_envelope(encoded).envelope.ciphertexts)) == [False, False, True, True, False]


def test_pinned_keys_admit_no_other_key(directory):
    holders, bundle = announce_keys(directory), get_bundle_directory(directory, "bank-a")
    assert read_pinned_keys(bundle) == {}
    path = bundle / PINNED_KEYS_FILE_NAME
    path.write_text("".join(f'{key.name} = "{key.public_key.hex()}"\n' for key in holders))
    pinned_keys = read_pinned_keys(bundle)
    context = verify_holders(directory, holders, pinned_keys)
    replace_key(directory, "c3", None)
    for names in (NAMES[:3], ("c1", "c2", "c4")):
        with pytest.raises(ProtocolViolationError, match="not the pinned one"):
            verify_holders(directory, announce_keys(directory, names), pinned_keys)
    verifier = KeyVerifier(get_member_credentials(directory, "c1"), {"bank-a": bytes(32)})
    with pytest.raises(EnvelopeError, match="not the pinned one"):
        verifier.verify_bank_key(decode_envelope(create_envelope(directory, context)))
    path.write_text('c1 = "abc"')
    with pytest.raises(InputError, match="c1 is 'abc', expected 64 hexadecimal digits"):
        read_pinned_keys(bundle)


def test_empty_or_unreadable_pins_are_an_error(tmp_path):
    (path := tmp_path / PINNED_KEYS_FILE_NAME).symlink_to(tmp_path / "target.toml")
    with pytest.raises(InputError, match=PINNED_KEYS_FILE_NAME):
        read_pinned_keys(tmp_path)
    path.write_text("# c1 = ...")
    with pytest.raises(InputError, match="has no key"):
        read_pinned_keys(tmp_path)


def test_holder_accepts_only_the_key_of_the_bank_that_the_envelope_names(directory):
    context = verify_holders(directory, announce_keys(directory, NAMES))
    encoded = create_envelope(directory, context)
    assert len(encoded) < MAX_ENVELOPE_BYTES
    certified, verifier = decode_envelope(encoded), KeyVerifier(get_member_credentials(directory, "c1"))
    key = verifier.verify_bank_key(certified)
    key.verify(certified.envelope.signature, certified.envelope.compute_digest(context))
    other_key = decode_envelope(create_envelope(directory, context, "bank-b")).key
    for forged in (
        replace(certified, key=other_key),
        replace(certified, key=replace(other_key, name="bank-a")),
        decode_envelope(create_envelope(directory, context, "aggregator-0")),
    ):
        with pytest.raises(EnvelopeError, match="has an invalid key"):
            verifier.verify_bank_key(forged)
    for malformed in (encoded[:-1], b"", msgspec.msgpack.encode([1, 2])):
        with pytest.raises(EnvelopeError, match="malformed"):
            decode_envelope(malformed)
