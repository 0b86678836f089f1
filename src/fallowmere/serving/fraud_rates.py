"""The fraud rates that a bank's scores imply, and how far its trusted rows confirm them."""

import numpy as np

from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TRAIN, require_table
from fallowmere.data.formats.columns import encode_categories
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.reader import encode_batch
from fallowmere.errors import InputError
from fallowmere.models.base_rate import (
    MIN_CALIBRATED_FRAUD_COUNT,
    RateInterval,
    compute_logits,
    estimate_rate_interval,
)
from fallowmere.models.input_limits import describe_doubtful_columns
from fallowmere.models.row_identity import add_row_keys
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.blobs import SharedModel

MAX_SEGMENT_COUNT = 12
_MAX_LOGIT = 30


def describe_fraud_rates(model: SharedModel, bank: LocalBank) -> list[str]:
    """Return a line for the fraud rate of the bank's training table, and one for each large segment.

    Further lines name what the trusted rows cannot decide.
    """
    try:
        return _describe_tables(model, bank)
    except InputError as error:  # A stored head can be exported without its tables.
        return [f"Fraud rate: unknown; {error}"]


def _describe_tables(model: SharedModel, bank: LocalBank) -> list[str]:
    architecture, parameters, data = (
        model.restore_architecture(),
        bank.personalize_model(model),
        bank.open_data(model),
    )
    train, trusted = (add_row_keys(table.read(MAX_CALIBRATION_ROWS)) for table in (data.train, data.trusted))
    if not len(train):
        return ["Fraud rate: unknown, because the training table has no rows."]
    train_scores, trusted_scores = (architecture.score(parameters, rows) for rows in (train, trusted))
    overall = estimate_rate_interval(trusted_scores, trusted.label, train_scores, float(train.label.mean()))
    lines = [f"Fraud rate: {_format_interval(overall)}"]
    lines += describe_doubtful_columns(
        data, lambda rows: compute_logits(architecture.score(parameters, rows)).clip(-_MAX_LOGIT, _MAX_LOGIT)
    )
    if note := overall.enrichment.describe_effect():
        return [*lines, note]
    segments, counts = np.unique(train.segment, return_counts=True)
    names = _read_segment_names(model, bank, data.train.scaling) if len(segments) > 1 else {}
    for segment in segments[np.argsort(-counts, stable=True)[:MAX_SEGMENT_COUNT]].tolist():
        if segment in names:
            is_member = trusted.segment == segment
            interval = estimate_rate_interval(
                trusted_scores[is_member], trusted.label[is_member], train_scores[train.segment == segment]
            )
            lines.append(
                f"  {model.header.schema.segment} = {names[segment]!r}: {_format_interval(interval)}"
            )
    return lines


def _format_interval(interval: RateInterval) -> str:
    text = f"{interval.rate:.3%} (95% interval {interval.low:.3%} to {interval.high:.3%})"
    evidence = f"trusted frauds: {interval.trusted_fraud_count}"
    if interval.trusted_fraud_count < MIN_CALIBRATED_FRAUD_COUNT:
        evidence += f" of the {MIN_CALIBRATED_FRAUD_COUNT} needed"
    return f"{text}; {'' if interval.is_calibrated else 'uncalibrated; '}{evidence}"


def _read_segment_names(model: SharedModel, bank: LocalBank, scaling: Scaling) -> dict[int, str]:
    """Return the text of each `Rows.segment` that occurs in the first batch of the training table."""
    schema = model.header.schema
    for batch in read_batches(
        require_table(bank.data_directory, TRAIN), schema.feature_columns, schema=schema
    ):
        rows = scaling.transform_records(
            encode_batch(batch, schema, scaling.has_version_one_spellings), schema
        )
        texts, indices = encode_categories(batch, schema.segment)
        segments, first_indices = np.unique(rows.segment, return_index=True)
        return {
            int(segment): texts[index]
            for segment, index in zip(segments, indices[first_indices], strict=True)
        }
    return {}
