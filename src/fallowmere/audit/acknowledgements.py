"""Checks that each round was acknowledged by a majority of the replica set that its leader had."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from fallowmere.audit.chain import Chain
from fallowmere.audit.event_logs import Event, NodeLog, RecoveryForced, RoundCommitted, SettingsLoaded
from fallowmere.audit.migration import list_recorded_acknowledgements
from fallowmere.audit.report import Findings
from fallowmere.config import RUN_FILE_NAME


class _Term(NamedTuple):
    """Commits under one replica set: the acknowledging replicas by round, and that set if it was logged."""

    acknowledgements: list[tuple[int, frozenset[str]]]
    logged_names: frozenset[str] | None = None

    @property
    def known_names(self) -> frozenset[str]:
        """The replica set, or without `logged_names` a subset of it."""
        return self.logged_names or frozenset().union(*(names for _, names in self.acknowledgements))


def check_acknowledgements(
    chain: Chain, logs: Collection[NodeLog], directory_names: Iterable[str], findings: Findings
) -> None:
    """Check the commits in `chain` and the coordinators' `logs`. `directory_names` have a state directory."""
    processes = [process.events for log in logs for process in log.processes]
    terms = [*map(_Term, list_recorded_acknowledgements(chain.records)), *map(_read_term, processes)]
    all_names = frozenset(chain.lengths).union(directory_names, *(term.known_names for term in terms))
    # The override also admits a directory to another set, and then nothing may name the earlier one.
    was_forced = any(isinstance(event, RecoveryForced) for events in processes for event in events)
    unacknowledged_rounds = set(range(1, len(chain.records)))
    for term in terms:
        known_names = term.known_names
        for round_number, replicas in term.acknowledgements:
            unacknowledged_rounds.discard(round_number)
            findings.checked["acknowledged commits"] += 1
            subject = f"round {round_number}"
            if not _is_majority(replicas, known_names):
                replica_count = f"{'' if term.logged_names else 'at least '}{len(known_names)}"
                findings.add_violation(
                    f"{subject} was committed when only {sorted(replicas)} of {replica_count} replicas had "
                    "stored it"
                )
            elif term.logged_names:
                if not _is_majority(replicas, chain.lengths):
                    description = f"the leader had other coordinators than {RUN_FILE_NAME}"
                    findings.add_gap(
                        f"{description}, and used a majority only of those", subject, is_essential=True
                    )
            elif not _is_majority(replicas, all_names):
                description = "the leader logged no coordinators, and had a minority of those that files name"
                findings.add_gap(description, subject, is_essential=True)
            elif was_forced:
                description = "the leader logged no coordinators, and an override may have changed them since"
                findings.add_gap(description, subject, is_essential=True)
            else:
                findings.add_gap(
                    "whether a leader that logged no coordinators had any that no file names", subject
                )
    # A leader that dies during a commit logs no event. Its successor's claim puts that round on a majority.
    for round_number in sorted(unacknowledged_rounds):
        findings.add_gap("no leader's log names the replicas that acknowledged", f"round {round_number}")


def _is_majority(replicas: frozenset[str], names: Collection[str]) -> bool:
    return 2 * len(replicas.intersection(names)) > len(names)


def _read_term(events: Sequence[Event]) -> _Term:
    """Return the commits of one process, which has one replica set for as long as it runs."""
    commits = (event for event in events if isinstance(event, RoundCommitted) and event.replicas)
    logged_names = next((event.coordinators for event in events if isinstance(event, SettingsLoaded)), None)
    return _Term([(commit.round, frozenset(commit.replicas)) for commit in commits], logged_names)
