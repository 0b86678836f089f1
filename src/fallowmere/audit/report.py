"""The result of an audit, and the collector that the checks write to."""

from collections import Counter, defaultdict
from enum import StrEnum

from msgspec import Struct

REPORT_FORMAT_VERSION = 1
MAX_LISTED_VIOLATIONS = 20
MAX_LISTED_SUBJECTS = 5


class Promise(StrEnum):
    """The guarantees of docs/guarantees.md."""

    DURABILITY = "durability"
    AT_MOST_ONCE = "at_most_once"
    COMMITTED_READS = "committed_reads"
    QUORUM = "quorum"
    BUDGET = "budget"


class Verdict(StrEnum):
    """From best to worst. `INCONCLUSIVE` means no violation, but too little evidence."""

    HELD = "held"
    INCONCLUSIVE = "inconclusive"
    VIOLATED = "violated"


class PromiseReport(Struct, frozen=True, kw_only=True):
    """The result for one promise.

    Attributes:
        checked: How many items of each kind were examined.
        violations: The first `MAX_LISTED_VIOLATIONS` of `violation_count` counterexamples.
        gaps: What could not be checked.
    """

    promise: Promise
    verdict: Verdict
    checked: dict[str, int]
    violation_count: int
    violations: tuple[str, ...]
    gaps: tuple[str, ...]


class AuditedRun(Struct, frozen=True):
    """A run that was checked. Only an earlier release has committed the rounds of one without a `name`."""

    id: str
    name: str | None
    committed_rounds: int


class AuditReport(Struct, frozen=True, kw_only=True):
    """`verdict` is the worst verdict among `promises`. `committed_rounds` counts those of all `runs`."""

    format_version: int = REPORT_FORMAT_VERSION
    verdict: Verdict
    committed_rounds: int
    promises: tuple[PromiseReport, ...]
    runs: tuple[AuditedRun, ...] = ()


class Findings:
    """What the checks of one promise have found so far.

    Attributes:
        checked: Counts of examined items. The promise cannot hold while that of `required_item` is 0.
    """

    def __init__(self, promise: Promise, required_item: str) -> None:
        self.checked: Counter[str] = Counter({required_item: 0})
        self._run: str | None = None
        self._promise = promise
        self._required_item = required_item
        self._violations: list[str] = []
        self._violation_count = 0
        self._gaps: defaultdict[str, list[str]] = defaultdict(list)
        self._subject_counts: Counter[str] = Counter()
        self._run_gaps: set[tuple[str, str]] = set()
        self._is_inconclusive = False

    def begin_run(self, run: str | None) -> None:
        """Name `run` in further findings, unless it is None."""
        self._run = run
        self._run_gaps.clear()

    def add_violation(self, counterexample: str) -> None:
        """Record that the promise was broken."""
        self._violation_count += 1
        if len(self._violations) < MAX_LISTED_VIOLATIONS:
            self._violations.append(f"run {self._run}: {counterexample}" if self._run else counterexample)

    def add_absence(self, counterexample: str, *, is_evidence_complete: bool) -> None:
        """Record that no replica has something. That is a violation only if all replicas were examined."""
        if is_evidence_complete:
            self.add_violation(counterexample)
        else:
            self.add_gap(
                "a replica's files are missing, and by those of the others", counterexample, is_essential=True
            )

    def add_gap(self, description: str, subject: str | None = None, *, is_essential: bool = False) -> None:
        """Record what could not be checked for `subject`. An essential gap rules out `Verdict.HELD`."""
        subjects = self._gaps[description]
        if subject is not None and (description, subject) not in self._run_gaps:
            self._run_gaps.add((description, subject))
            self._subject_counts[description] += 1
            if len(subjects) < MAX_LISTED_SUBJECTS:
                subjects.append(f"{subject} in run {self._run}" if self._run else subject)
        self._is_inconclusive |= is_essential

    def create_report(self) -> PromiseReport:
        """Return the verdict with its evidence."""
        if not self.checked[self._required_item]:
            self.add_gap(f"there are no {self._required_item} to check", is_essential=True)
        verdict = Verdict.INCONCLUSIVE if self._is_inconclusive else Verdict.HELD
        return PromiseReport(
            promise=self._promise,
            verdict=Verdict.VIOLATED if self._violation_count else verdict,
            checked=dict(self.checked),
            violation_count=self._violation_count,
            violations=tuple(self._violations),
            gaps=tuple(
                _format_gap(description, names, self._subject_counts[description])
                for description, names in self._gaps.items()
            ),
        )


def _format_gap(description: str, subjects: list[str], subject_count: int) -> str:
    listed = ", ".join(subjects)
    if subject_count > len(subjects):
        listed += f" and {subject_count - len(subjects)} more"
    return f"{description}: {listed}" if subjects else description
