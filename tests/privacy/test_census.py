from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.problem import EMBEDDING
from fallowmere.bilevel.segments import RowValues
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.errors import InputError
from fallowmere.privacy.base_tables import decrypt_model, detach_tables
from fallowmere.privacy.census import (
    MAX_TOKENS_PER_BANK,
    TOKEN_SEGMENT,
    create_census,
    decrypt_scaling,
    extend_vocabulary,
)
from fallowmere.privacy.keys import CategoryKey
from tests.support.bundles import create_run

KEY, OTHER_KEY, SALT = CategoryKey.from_seed(1), CategoryKey.from_seed(2), b"salt"
EMPTY = Vocabulary(np.zeros(0, np.uint32), SALT)


def run_census(samples, keys=None, vocabulary=EMPTY, expected_fingerprint=None, **options):
    censuses = [
        create_census(np.array(sample, np.uint32).reshape(len(sample), -1), vocabulary, key)
        for sample, key in zip(samples, keys or [KEY] * len(samples), strict=True)
    ]
    sums = {}
    for name in censuses[0]:
        indices, counts = np.unique(
            np.concatenate([census[name].indices for census in censuses]), return_counts=True
        )
        sums[name] = RowValues(indices, counts[:, None].astype(np.float32))
    return extend_vocabulary(vocabulary, sums, len(samples), expected_fingerprint, **options)


def decrypt_values(vocabulary, key=KEY):
    scaling = replace(create_identity_scaling(create_run().schema), vocabulary=vocabulary)
    return decrypt_scaling(scaling, key).vocabulary.values.tolist()


def test_tokens_are_a_permutation_that_depends_on_the_key_and_the_salt():
    hashes = np.arange(100_000, dtype=np.uint32)
    tokens = KEY.encrypt_hashes(hashes, SALT)
    assert np.array_equal(KEY.decrypt_tokens(tokens, SALT), hashes)
    others = (
        OTHER_KEY.encrypt_hashes(hashes, SALT),
        KEY.encrypt_hashes(hashes, b"other"),
        np.roll(tokens, 1),
        hashes,
    )
    for other in others:
        differing_bits = (tokens ^ other)[:, None] >> np.arange(32) & 1
        assert differing_bits.mean(axis=0) == pytest.approx(0.5, abs=0.01)


def test_ids_equal_a_dictionary_lookup():
    rng = np.random.default_rng(0)
    hashes = np.concatenate(
        [rng.integers(2**32, size=3000), np.arange(50), 2**32 - 1 - np.arange(50)]
    ).astype(np.uint32)
    for values in (hashes[:0], hashes[::2], hashes[1::2]):
        ids = {value: 2 + position for position, value in enumerate(values.tolist())}
        queries = rng.permutation(hashes).reshape(-1, 2)
        expected = [[ids.get(value, column) for column, value in enumerate(row)] for row in queries.tolist()]
        assert Vocabulary(values).encode_hashes(queries).tolist() == expected


@pytest.mark.parametrize(("bank_count", "expected"), [(1, []), (2, [2, 3, 9]), (6, [2, 3, 9]), (7, [3, 9])])
def test_value_needs_enough_holders_however_frequent_it_is(bank_count, expected):
    # The value n is held by the first n banks.
    samples = [[value for value in (1, 2, 3, 9) if index < value] * 100 for index in range(bank_count)]
    assert sorted(decrypt_values(run_census(samples))) == expected


def test_private_column_does_not_displace_a_shared_one():
    row_count, merchant_count = 4 * MAX_TOKENS_PER_BANK, MAX_TOKENS_PER_BANK // 2
    merchants = np.minimum(np.arange(row_count), merchant_count - 1)
    samples = [np.column_stack([10**6 * bank + np.arange(row_count) // 2, merchants]) for bank in (1, 2)]
    census = create_census(samples[0].astype(np.uint32), EMPTY, KEY)
    assert len(census[TOKEN_SEGMENT].indices) == MAX_TOKENS_PER_BANK
    assert sorted(decrypt_values(run_census(samples))) == list(range(merchant_count))


def test_later_census_keeps_every_id_and_appends_new_values():
    first = Vocabulary.from_arrays(run_census([[1, 2, 3]] * 2).to_arrays())
    assert decrypt_values(run_census([[3, 4]] * 2, vocabulary=first)) == [*decrypt_values(first), 4]


def test_bank_with_another_key_or_none_is_told_so():
    vocabulary = run_census([[1, 2]] * 3, keys=[KEY] * 3)
    assert sorted(decrypt_values(vocabulary)) == [1, 2]
    with pytest.raises(
        InputError, match=f"fingerprint {OTHER_KEY.fingerprint:08x}, but the run uses {KEY.fingerprint:08x}"
    ):
        decrypt_values(vocabulary, OTHER_KEY)
    with pytest.raises(InputError, match=r"no category\.key"):
        run_census([[1]], keys=[None])
    with pytest.raises(InputError, match="export from a bank's bundle"):
        vocabulary.encode_hashes(np.ones((1, 1), np.uint32))


@pytest.mark.parametrize("keys", [[OTHER_KEY, KEY], [OTHER_KEY, KEY, KEY], [OTHER_KEY] * 9 + [KEY]])
def test_census_of_an_earlier_release_with_two_keys_binds_the_run_to_neither(keys):
    vocabulary = run_census([[1, 2]] * len(keys), keys=keys, adopts_common_key=False)
    assert (vocabulary.key_fingerprint, len(vocabulary.values)) == (None, 0)


@pytest.mark.parametrize(
    ("keys", "expected_key"),
    [
        ([KEY, KEY, OTHER_KEY], KEY),
        ([KEY, OTHER_KEY], None),
        ([KEY, OTHER_KEY, OTHER_KEY], OTHER_KEY),
        ([KEY] * 2 + [OTHER_KEY] * 3, None),
        ([OTHER_KEY] * 3, OTHER_KEY),
    ],
)
def test_expected_key_needs_a_majority_and_any_other_needs_two_thirds(keys, expected_key):
    vocabulary = run_census([[1, 2]] * len(keys), keys=keys, expected_fingerprint=KEY.fingerprint)
    assert vocabulary.key_fingerprint == (expected_key and expected_key.fingerprint)


def test_stored_tokens_keep_their_meaning():
    tokens = KEY.encrypt_hashes(np.arange(3, dtype=np.uint32), SALT)
    assert (tokens.tolist(), KEY.fingerprint) == ([614401266, 2629284165, 3680181630], 255574902)


def test_export_without_a_vocabulary_keeps_the_row_of_each_shared_value():
    row_count, table = 50, np.arange(200, dtype=np.float32)
    parameters, arrays = detach_tables({EMBEDDING: table}, {}, 1, row_count)
    assert not parameters[EMBEDDING].any()
    vocabulary = run_census([[7, 1234]] * 2, vocabulary=Vocabulary.from_arrays(arrays | EMPTY.to_arrays()))
    scaling = replace(create_identity_scaling(create_run().schema), vocabulary=vocabulary)
    parameters, scaling = decrypt_model(parameters, scaling, KEY)
    ids = scaling.vocabulary.encode_hashes(np.array([[7], [1234], [8]], np.uint32)).ravel()
    assert parameters[EMBEDDING].reshape(row_count, -1)[ids, 0].tolist() == [4 * 7, 4 * 34, 0]


def test_new_values_replace_the_least_important_unlisted_ones_of_a_full_vocabulary(monkeypatch):
    monkeypatch.setattr("fallowmere.privacy.census.MAX_VOCABULARY_SIZE", 6)
    vocabulary = run_census([[1, 2, 3, 4, 5]] * 2)
    before = decrypt_values(vocabulary)
    importances = np.array([{1: np.inf, 2: 0, 3: 2, 4: 0.1, 5: 0.2}[value] for value in before])
    samples = [[2, 6, 7, 8], [6, 7, 8]]
    after = decrypt_values(run_census(samples, vocabulary=vocabulary, importances=importances))
    assert sorted(after) == [1, 2, 3, 6, 7, 8]
    assert [after.index(value) for value in (1, 2, 3)] == [before.index(value) for value in (1, 2, 3)]
