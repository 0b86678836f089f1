"""What round 1 fixes: null codes, ranks, narrow columns and spellings, from the tables to an export."""

from dataclasses import replace
from uuid import UUID

import numpy as np
import pyarrow as pa
import pytest

from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import FINE_BUCKET_COUNT, SOURCE_HASH_SEED, Spelling
from fallowmere.models.fraud.model import create_fraud_model
from fallowmere.stages import encoding
from tests.support.commands import run_command
from tests.support.encodings import ROW_COUNT, create_rows, find_collision, score_rows, train_banks
from tests.support.tables import SCHEMA, write_bank

AMOUNTS = np.random.default_rng(0).lognormal(3, 0.5, 99).tolist()


@pytest.mark.parametrize("code", [9999, 99_999_999])
def test_null_code_is_null_only_at_its_bank(tmp_path, code):
    tables = (create_rows(amount=[*AMOUNTS, *[missing] * 10]) for missing in (code, None, None))
    simulator = train_banks(tmp_path, *tables)
    amounts = [code, None, code + 100]
    for bank_name, is_null in (("bank-0", True), ("bank-1", False), ("bank-0", True)):
        coded, null, large = score_rows(tmp_path, simulator.get_model(), bank_name, amount=amounts)
        [rounded_code] = score_rows(tmp_path, simulator.get_model(), bank_name, amount=np.float32([code]))
        assert coded == pytest.approx(null if is_null else large, rel=1e-5)
        assert rounded_code == pytest.approx(coded, rel=1e-5)
        assert null != pytest.approx(large, rel=1e-5)


@pytest.mark.parametrize(
    ("code", "writer_count", "own_values", "is_null"),
    [
        (-999_999, 1, [-999_999], True),
        (-999_999, 1, [None], True),
        (-999_999, 2, [*[-999_999] * 30, None], True),
        (-999, 2, [-999, -990, -500], False),
        (-999, 2, [-999, -2, *range(100, 3000, 50)], True),
        (9999, 2, [9999], True),
        (9999, 2, [*[9999] * 30, None], True),
        (9999, 2, [9999, 9990], False),
        (9999, 1, [9999], False),
        (99_999_999, 1, [99_999_999], True),
    ],
)
def test_other_banks_decide_on_a_rare_or_mixed_null_code(tmp_path, code, writer_count, own_values, is_null):
    others = [create_rows(amount=[*AMOUNTS, *[code] * 10])] * writer_count
    model = train_banks(tmp_path, create_rows(amount=[*AMOUNTS * 9, *own_values]), *others).get_model()
    coded, null, other = score_rows(tmp_path, model, "bank-0", amount=[code, None, code + 100])
    assert coded == pytest.approx(null if is_null else other, rel=1e-5)
    assert null != pytest.approx(other, rel=1e-5)


def test_codes_of_other_banks_do_not_displace_the_own_one(tmp_path):
    codes = [-999, -9999, -999_999]
    model = train_banks(
        tmp_path, *(create_rows(amount=[*AMOUNTS, *[code] * 10]) for code in codes)
    ).get_model()
    for index, code in enumerate(codes):
        coded, null = score_rows(tmp_path, model, f"bank-{index}", amount=[code, None])
        assert coded == pytest.approx(null, rel=1e-5)


@pytest.mark.parametrize("code", [9999, 99_999_999, 99_999_999_999])
def test_amount_after_a_null_code_is_not_null(tmp_path, code):
    tables = (create_rows(amount=[*AMOUNTS, *[missing] * 10]) for missing in (code, None, None))
    model = train_banks(tmp_path, *tables).get_model()
    for bank_name in ("bank-1", "bank-0"):
        round_amount, large = score_rows(tmp_path, model, bank_name, amount=[code + 1, code + 100])
        assert round_amount == pytest.approx(large, rel=1e-5)


@pytest.mark.parametrize("other_type", [np.float32, np.float64])
def test_rounded_null_code_is_null_only_if_it_was_trained_as_float32(tmp_path, other_type):
    amounts = np.array([*AMOUNTS, *[99_999_999] * 10])
    tables = create_rows(amount=amounts), create_rows(amount=amounts.astype(other_type))
    model = train_banks(tmp_path, *tables).get_model()
    for bank_name in ("bank-0", "bank-1", None):
        coded, rounded, null, large = score_rows(tmp_path, model, bank_name, amount=[1e8 - 1, 1e8, None, 2e8])
        is_null = other_type is np.float32 and bank_name != "bank-0"
        assert (coded, rounded) == pytest.approx((null, null if is_null else large), rel=1e-5)
        assert null != pytest.approx(large, rel=1e-5)


@pytest.mark.parametrize("amount", [1e8, 1e9 + 10, 999_999_990])
def test_round_limit_is_no_null_code(tmp_path, amount):
    simulator = train_banks(tmp_path, *[create_rows(amount=[*AMOUNTS, amount])] * 2)
    limit, large = score_rows(tmp_path, simulator.get_model(), "bank-0", amount=[amount, 1.1 * amount])
    assert limit == pytest.approx(large, rel=1e-5)


def test_values_in_one_coarse_bucket_have_their_own_ranks_and_strata(tmp_path):
    segments, sources = find_collision(SCHEMA.segment_index, 1024), find_collision(SOURCE_HASH_SEED, 1024)
    simulator = train_banks(
        tmp_path, create_rows(segment=segments, origin=sources), create_rows(), round_count=1
    )
    train = simulator.clients["bank-0"].open_bank(simulator.get_model().scaling).train
    rows = train.sample_strata(np.random.default_rng(0), [1] * len(train.strata))
    assert [stratum.source for stratum in train.strata] == rows.source.tolist()
    assert len(set(rows.segment)) == len(set(rows.source)) == 2


def test_remaining_collision_is_reported(tmp_path):
    write_bank(tmp_path / "bank", create_rows(origin=find_collision(SOURCE_HASH_SEED, FINE_BUCKET_COUNT)))
    assert "'origin': has a value whose hash" in run_command("check-data", tmp_path)


MANY_SEGMENTS = [f"segment-{index}" for index in range(40)]


def test_more_segments_than_heads_are_reported(tmp_path):
    write_bank(tmp_path / "bank", create_rows(segment=MANY_SEGMENTS))
    assert "has 40 values" in run_command("check-data", tmp_path)


@pytest.mark.parametrize("segment_count", [31, 40, 62])
def test_unseen_segments_have_one_score_beside_many_trained_ones(tmp_path, segment_count):
    segments = [f"segment-{index}" for index in range(segment_count)]
    model = train_banks(tmp_path, *[create_rows(segment=segments)] * 2).get_model()
    scores = score_rows(tmp_path, model, "bank-0", segment=[f"new-{index}" for index in range(300)])
    np.testing.assert_allclose(scores, scores[0], rtol=1e-5)
    [trained], [unseen] = (
        iterate_rows(tmp_path / path, SCHEMA, model.scaling)
        for path in ("data/bank-0/train.parquet", "table.parquet")
    )
    for size, head_count in (("small", 30), ("full", segment_count)):
        network = create_fraud_model(size, SCHEMA).network
        assert len(heads := set(network.get_head_indices(trained))) == head_count
        assert heads.isdisjoint(network.get_head_indices(unseen))
    score_rows(tmp_path, model, "bank-0", segment=segments)


def test_unseen_segments_get_no_trained_head(tmp_path):
    model = train_banks(tmp_path, create_rows(), create_rows(seed=1)).get_model()
    scores = score_rows(tmp_path, model, "bank-0", segment=[f"new-{index}" for index in range(300)])
    [trained], [unseen] = (
        iterate_rows(tmp_path / path, SCHEMA, model.scaling)
        for path in ("data/bank-0/train.parquet", "table.parquet")
    )
    assert set(trained.segment).isdisjoint(unseen.segment)
    # The quantization noise of the uploads reaches the unused heads.
    np.testing.assert_allclose(scores, scores[0], rtol=0.01)


@pytest.mark.parametrize("span_seconds", [3600, 86_400, 7 * 86_400, 30 * 86_400])
@pytest.mark.parametrize("unit", [1, -1000])
def test_narrow_column_is_standardized(tmp_path, span_seconds, unit):
    times = unit * np.linspace(1.709e9, 1.709e9 + span_seconds, 2 * ROW_COUNT)
    simulator = train_banks(
        tmp_path, *(create_rows(amount=part) for part in np.split(times, 2)), round_count=1
    )
    scaled = simulator.get_model().scaling.scale_numbers(np.column_stack([times, times]).astype(np.float32))[
        :, 0
    ]
    assert (scaled.mean(), scaled.std()) == pytest.approx((0, 1), abs=0.25)


KEY = UUID("8f14e45f-ceea-467f-a0e6-1b2c3d4e5f60")


@pytest.mark.parametrize(
    ("trained", "other"),
    [
        (pa.array(["CAFÉ  Straße"]), pa.array(["café\u00a0STRASSE"])),
        (pa.array([KEY.bytes], pa.uuid()), pa.array([str(KEY).upper()])),
    ],
    ids=["text", "uuid"],
)
@pytest.mark.parametrize("is_released_scaling", [False, True])
def test_model_reads_the_spellings_that_it_was_trained_on(
    tmp_path, monkeypatch, trained, other, is_released_scaling
):
    if is_released_scaling:
        fit_scaling, get_hashes = encoding.fit_scaling, encoding.get_hashes
        monkeypatch.setattr(
            encoding, "fit_scaling", lambda sums: replace(fit_scaling(sums), encoding_version=None)
        )
        monkeypatch.setattr(
            encoding,
            "get_hashes",
            lambda records, field, _: get_hashes(records, field, Spelling.FORMATTED),
        )
    merchants = pa.concat_arrays([trained, pa.nulls(1, trained.type)])
    model = train_banks(
        tmp_path, *(create_rows(seed=seed, merchant=merchants) for seed in (0, 1))
    ).get_model()
    known, respelled, unknown = (
        score_rows(tmp_path, model, "bank-0", merchant=values)[0] for values in (trained, other, ["unknown"])
    )
    assert known != unknown
    assert respelled == (unknown if is_released_scaling else known)


def test_stored_round_0_without_the_fine_histograms_is_merged(tmp_path, monkeypatch):
    create_segments = encoding.create_histogram_segments
    monkeypatch.setattr(
        encoding,
        "create_histogram_segments",
        lambda schema: [
            part for part in create_segments(schema) if not part.name.startswith(("fine", "narrow", "exact"))
        ],
    )
    scaling = train_banks(tmp_path, create_rows(), create_rows(seed=1)).get_model().scaling
    [rows] = iterate_rows(tmp_path / "data" / "bank-0" / "train.parquet", SCHEMA, scaling)
    assert set(rows.segment) == {0, 1, 2}
