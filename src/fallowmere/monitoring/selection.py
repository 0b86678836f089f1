"""The paired comparison by which a run has chosen the model that it delivers."""

import msgspec

from fallowmere.intervals import Interval
from fallowmere.monitoring.formatting import format_interval
from fallowmere.monitoring.history import History
from fallowmere.plurals import format_count

SHARE_METRIC = "evaluation_share"


class Selection(msgspec.Struct, frozen=True):
    """The averaged checkpoints of a run against a reference, on the same held-out rows.

    Attributes:
        has_parent: The reference is the model from which the run continued, rather than its last checkpoint.
        share: The weight of the average in the delivered model. With 0, the reference was kept.
        gain: The fall in loss from the reference, in nats for each fraud label. It and its 95% interval are
            None if there were too few frauds.
        fraud_count: At least this many fraud labels were compared.
        tree_weight: The weight of the shared trees beside that network, if the run has grown any.
    """

    has_parent: bool
    share: float
    gain: float | None
    gain_interval: Interval | None
    fraud_count: int
    bank_count: int
    tree_weight: float | None = None


def find_selection(history: History) -> Selection | None:
    """Return the comparison of the latest round. After further training, it would describe another model."""
    metrics = history.rounds[-1].metrics if history.rounds else {}
    if SHARE_METRIC not in metrics:
        return None
    gain = metrics.get("evaluation_gain")
    return Selection(
        bool(metrics["evaluation_has_parent"]),
        metrics[SHARE_METRIC],
        gain,
        None if gain is None else (metrics["evaluation_gain_low"], metrics["evaluation_gain_high"]),
        round(metrics["evaluation_min_fraud_count"]),
        round(metrics["evaluation_bank_count"]),
        metrics.get("evaluation_tree_weight"),
    )


def describe_selection(selection: Selection) -> str:
    """Return which model is delivered, and on what evidence."""
    reference = "the previous model" if selection.has_parent else "the last checkpoint"
    proposal = "this run's model" if selection.has_parent else "the average of the checkpoints"
    if selection.share == 0:
        outcome = f"The run delivers {reference}."
    elif selection.share == 1:
        outcome = f"The run delivers {proposal}."
    else:
        outcome = f"The run delivers a blend with {selection.share:.0%} of {proposal}."
    if selection.tree_weight is not None:
        outcome += f" Beside that network, the shared trees have a weight of {selection.tree_weight:.0%}."
    labels = format_count(selection.fraud_count, "held-out fraud label")
    if selection.gain is None or selection.gain_interval is None:
        return f"With {labels}, there are too few to compare {proposal} with {reference}. {outcome}"
    low, high = selection.gain_interval
    relation = "better than" if low > 0 else "worse than" if high < 0 else "not clearly different from"
    if high < 0 and selection.share > 0 and not selection.has_parent:
        outcome += " An average usually ranks better, so a small loss is accepted."
    return (
        f"On at least {labels} of {format_count(selection.bank_count, 'bank')}, {proposal} is {relation} "
        f"{reference}: the log-likelihood for each fraud label changes by {selection.gain:+.4f} "
        f"({format_interval(selection.gain_interval, '+.4f')}). {outcome}"
    )
