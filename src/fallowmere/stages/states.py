"""The typed state of each stage. The headers of a committed state and of its view name the next round's."""

from typing import Literal, TypeAlias

import msgspec

from fallowmere.models.dimensions import ColumnSelection

# Reported while an evaluation is next: its remaining rounds. docs/stages.md lists its other metrics.
EVALUATION_ROUNDS_METRIC = "evaluation_rounds_left"
SCREENING_STAGE, TREE_STAGE = "screening", "trees"


class ConversionState(msgspec.Struct, frozen=True, tag="conversion"):
    """The next round converts a state of format version 1, and ignores its uploads."""


class EncodingState(msgspec.Struct, frozen=True, tag="encoding"):
    """The next round fixes the scaling and the vocabulary.

    Attributes:
        needs_histograms: Whether the banks upload histograms besides their census.
        token_capacity: The most tokens in one bank's census.
        is_key_optional: Whether banks may lack a category key, as in a run that began with format version 1.
            The vocabulary then stays empty unless every contributor has one.
        tied_fingerprints: The keys of the previous census, if it is repeated because none had the most banks.
        fits_signs: Whether the scaling gets `positive_shares`. Earlier releases' rounds replay without them.
        precedes_screening: Whether the run is a cold start whose columns are screened next.
        adopts_common_key: Whether two thirds of a census suffice for a key that the spec does not expect.
            Earlier releases' rounds replay with unanimity.
    """

    needs_histograms: bool
    token_capacity: int
    is_key_optional: bool = False
    tied_fingerprints: tuple[int, ...] = ()
    fits_signs: bool | msgspec.UnsetType = msgspec.UNSET
    precedes_screening: bool | msgspec.UnsetType = msgspec.UNSET
    adopts_common_key: bool | msgspec.UnsetType = msgspec.UNSET


class ScreeningState(msgspec.Struct, frozen=True, tag=SCREENING_STAGE):
    """The next round selects the columns of a wide table that the network reads.

    Attributes:
        candidates: The result of the first round, if a second one tests which of them are redundant.
    """

    candidates: ColumnSelection | msgspec.UnsetType = msgspec.UNSET


class TrainingState(msgspec.Struct, frozen=True, tag="training", omit_defaults=True):
    """The next round is a step of the algorithm, whose own state is in the arrays.

    Attributes:
        checkpoint_rounds: The rounds whose models are kept for the evaluation.
        passed_checkpoint_count: How many of `stages.schedule.CHECKPOINT_PROGRESS` the run has passed.
        evaluated_round: The last round of the latest evaluation.
        has_evaluated_convergence: Whether the algorithm had converged by then.
        is_further_cycle: Whether training went on by itself after that evaluation, whose model is published.
    """

    checkpoint_rounds: tuple[int, ...] = ()
    passed_checkpoint_count: int = 0
    evaluated_round: int | None = None
    has_evaluated_convergence: bool = False
    is_further_cycle: bool = False


# The shares of a new forest in the logit that an evaluation compares, and those of the first revision.
TREE_WEIGHTS, FIRST_TREE_WEIGHTS = (0.15, 0.3, 0.55, 0.85), (0.15, 0.3, 0.5, 0.75)
EvaluationStep: TypeAlias = Literal[
    "weighting", "comparison", "correction", "mixture", "baseline", "extension"
]


class AbsentBanks(msgspec.Struct, frozen=True):
    """How many banks of a run's parent and of its baseline were absent, or 0 if that is few enough."""

    parent_count: int
    baseline_count: int


class EvaluationState(msgspec.Struct, frozen=True, tag="evaluation"):
    """The next round is the first of `steps`; see `stages.evaluation`.

    Attributes:
        training: The state with which training continues if the run is extended.
        last_round: The last training round.
        has_parent: Whether the reference is a warm start's export or the choice of an earlier evaluation.
        bank_ratio: The run's number of banks over the parent's.
        figures: The metrics of the completed steps.
        lacks_banks: Whether banks from which the parent has learned were absent, so that its network stays.
        absent_banks: Those that the leader has found by name (`coordinator.absent_banks`).
        tree_weights: Those that the step `mixture` compares, unless they are FIRST_TREE_WEIGHTS.
    """

    steps: tuple[EvaluationStep, ...]
    training: TrainingState
    last_round: int
    has_parent: bool
    bank_ratio: float = 1.0
    figures: dict[str, float] = {}
    tree_weights: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    lacks_banks: bool | msgspec.UnsetType = msgspec.UNSET
    absent_banks: AbsentBanks | msgspec.UnsetType = msgspec.UNSET

    def get_tree_weights(self) -> tuple[float, ...]:
        """Return the trees' shares in the mixtures that are compared with the network."""
        return self.tree_weights or FIRST_TREE_WEIGHTS

    @property
    def shares(self) -> tuple[float, ...]:
        """The proposal's shares in the models that are compared with the reference.

        Absent banks cannot report what they would lose, so their share of a parent stays.
        """
        share = min(self.bank_ratio, 1.0)
        return (share / 2, share) if self.has_parent else (share,)

    @property
    def model_count(self) -> int:
        """The number of models to which a bank fits its head in the next round."""
        other_counts = {
            "weighting": len(self.training.checkpoint_rounds),
            "comparison": len(self.shares),
            "correction": 0,
            "mixture": len(self.get_tree_weights()),
            "baseline": 1,
            "extension": 1,
        }
        return 1 + other_counts[self.steps[0]]


class GainTest(msgspec.Struct, frozen=True):
    """How the held-out gain of the trees so far changes their number of rounds; see `stages.tree_schedule`.

    Attributes:
        bank_count: The size of the consortium.
        max_round_count: The rounds of boosting if the gain is large, or 0 once they have been granted.
    """

    bank_count: int
    max_round_count: int


# The numbers of completed rounds of boosting after which the gain is tested. Ten complete the first trees.
GAIN_TEST_ROUND_COUNTS = range(12, 61, 4)


class TreeState(msgspec.Struct, frozen=True, tag=TREE_STAGE):
    """The next round is the step `step` of the shared trees; see `stages.trees`.

    Attributes:
        evaluation: The stage that follows, and weights the trees.
        round_count, completed_round_count: The rounds of boosting.
        spare_round_count: How many more rounds may be skipped before the stage ends with the trees so far.
        entity: The categorical column from which each bank derives private statistics, if any.
        norm_limit: That of the next round's histograms.
        free_bytes: What a bank in all remaining rounds of boosting may upload. `round_count` falls to fit it.
        gain_test: A run of the first revision has none.
    """

    evaluation: EvaluationState
    round_count: int
    spare_round_count: int
    step: Literal["categories", "bins", "boosting"] = "categories"
    completed_round_count: int = 0
    entity: int | None = None
    norm_limit: float = 1.0
    free_bytes: int | None = None
    gain_test: GainTest | msgspec.UnsetType = msgspec.UNSET

    @property
    def has_gain_test(self) -> bool:
        """Whether the next round also tests if the complete trees would lower the held-out loss."""
        return self.gain_test is not msgspec.UNSET and self.completed_round_count in GAIN_TEST_ROUND_COUNTS

    @property
    def remaining_round_count(self) -> int:
        """The rounds until the end of `evaluation`."""
        preparation_count = {"categories": 2, "bins": 1, "boosting": 0}[self.step]
        return preparation_count + self.round_count - self.completed_round_count + len(self.evaluation.steps)


StageState: TypeAlias = (
    ConversionState | EncodingState | ScreeningState | TrainingState | EvaluationState | TreeState
)
