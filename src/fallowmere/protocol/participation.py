"""What the latest reports say about the open round: who has contributed, who is working, and how fast."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice

from fallowmere.protocol.membership import HEARTBEAT_SECONDS, HeldContribution, Latency, Member, RunView
from fallowmere.protocol.messages import Grant, Report, RunReport
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.selection import Predicate
from fallowmere.serial_numbers import is_revoked

# An aggregator that has delivered more than this share of its grants when a round ends is taken to need the
# time of that round. Some distant banks can explain it, and they stay in the cohort for several rounds.
MIN_DELIVERED_SHARE = 0.25


class RoundParticipation:
    """The banks of the open round at one instant. No bank is both held and working.

    Attributes:
        members: The usable aggregators.
        held: One contribution for each bank that has any that is neither stale, revoked nor rejected.
            It may still await its verdict.
        working: The grant of each bank whose upload can still arrive.
        starting_banks: The aggregator of each bank of which a new process waits for its catch-up.
    """

    def __init__(
        self,
        run: str,
        members: dict[str, Member],
        grants: Iterable[Grant],
        round_number: int,
        oldest_attempt: int,
        revoked_serials: frozenset[int],
        rejected_banks: Collection[str],
    ) -> None:
        self.members = members
        self._run = run
        self._views = {name: member.get_run(run) for name, member in members.items()}
        self.held: dict[str, HeldContribution] = {}
        self._current_views: list[RunView] = []
        for view in self._views.values():
            if view.report.head_round != round_number - 1:
                continue
            self._current_views.append(view)
            if oldest_attempt <= 0 and not revoked_serials:
                self.held |= view.held
                continue
            self.held |= {
                bank: item
                for bank, item in view.held.items()
                if item.contribution.attempt >= oldest_attempt
                and not is_revoked(bank, view.report.serials[bank], revoked_serials)
            }
        for bank in rejected_banks:
            self.held.pop(bank, None)
        unmoved = {
            (name, member.report.incarnation): self._find_unmoved_banks(name)
            for name, member in members.items()
        }
        self.working = {
            grant.bank: grant
            for grant in grants
            if grant.bank not in self.held
            and grant.bank not in rejected_banks
            and (
                grant.bank in unmoved.get((grant.aggregator, grant.incarnation), ()) or self._is_active(grant)
            )
        }
        self.starting_banks = {
            query.bank: name
            for name, member in members.items()
            for query in member.report.queries.values()
            if query.run in (run, None)
        }

    def locate_bank(self, bank: str) -> Member | None:
        """Return the usable aggregator at which `bank` became a candidate most recently."""
        members = [self.members[name] for name, view in self._views.items() if bank in view.candidates]
        if len(members) == 1:
            return members[0]
        return max(members, key=lambda member: member.get_connection_time(self._run, bank), default=None)

    def is_candidate(self, bank: str) -> bool:
        """Return whether `locate_bank` finds `bank`."""
        return any(bank in view.candidates for view in self._views.values())

    def iterate_candidates(self) -> Iterator[str]:
        """Yield each bank that is a candidate at a usable aggregator, once."""
        for name, view in self._views.items():
            yield from (bank for bank in view.candidates if self.locate_bank(bank) is self.members[name])

    def has_candidates(self, count: int, predicate: Predicate | None = None) -> bool:
        """Return whether at least `count` candidates satisfy `predicate`."""
        return len(list(islice(filter(predicate, self.iterate_candidates()), count))) == count

    def list_contributions(self) -> list[Contribution]:
        """Return the held contributions."""
        return [contribution for _, contribution in self.held.values()]

    def get_serial(self, bank: str) -> int:
        """Return the serial number of the certificate under which `bank` uploaded its held contribution."""
        views = (view for view in self._current_views if view.held.get(bank) == self.held[bank])
        return next(views).report.serials[bank]

    def find_refusal(self, bank: str) -> str | None:
        """Return why `bank` refuses the run, if it does."""
        return next((view.refusals[bank] for view in self._views.values() if bank in view.refusals), None)

    def group_contributions(self) -> dict[str, list[Contribution]]:
        """Map every usable aggregator to the held contributions that it must add."""
        groups: dict[str, list[Contribution]] = {name: [] for name in self.members}
        for aggregator, contribution in self.held.values():
            groups[aggregator].append(contribution)
        return groups

    def find_batches(self) -> dict[str, list[Contribution]]:
        """Return the part of `group_contributions` that is in the aggregators' batches."""
        return {
            name: sorted(set(contributions).intersection(self._views[name].report.batch or ()))
            for name, contributions in self.group_contributions().items()
        }

    def find_lagging_aggregators(self) -> set[str]:
        """Return the aggregators at which more banks are still working than have delivered."""
        counts = Counter(grant.aggregator for grant in self.working.values())
        return set(counts - Counter(aggregator for aggregator, _ in self.held.values()))

    def get_wait_seconds(self, grant: Grant) -> float:
        """Return the `wait_seconds` of the working `grant`, or 0 while its bank answers no ping."""
        return 0.0 if grant.bank in self._views[grant.aggregator].report.silent_banks else grant.wait_seconds

    def is_past_batch(self, grant: Grant) -> bool:
        """Return whether the aggregator of the working `grant` has stopped waiting for its upload."""
        has_batch = self._views[grant.aggregator].report.batch is not None
        return has_batch and grant.sequence <= self.members[grant.aggregator].report.sequence

    def find_blocked_banks(self) -> set[str]:
        """Return the banks that take no work until their stored payload is stale."""
        return {bank for view in self._current_views for bank in view.report.blocked_banks}

    def has_open_batch(self) -> bool:
        """Return whether an aggregator holds contributions and has not reported a batch."""
        return any(self._views[aggregator].report.batch is None for aggregator, _ in self.held.values())

    def get_batch_round_trip(self) -> float:
        """Return the longest round trip to an aggregator that holds contributions and has no batch."""
        names = (name for name, view in self._views.items() if view.held and view.report.batch is None)
        return max((self.members[name].latest_round_trip_seconds for name in names), default=0.0)

    def has_batch_in_transit(self) -> bool:
        """Return whether an aggregator without a batch is sending a large report, which carries one."""
        return any(
            self.members[name].is_sending and view.report.batch is None for name, view in self._views.items()
        )

    def _find_unmoved_banks(self, aggregator: str) -> frozenset[str]:
        """Return the banks that work at `aggregator` and are candidates at no other: `_is_active` holds."""
        others = (view.candidates for name, view in self._views.items() if name != aggregator)
        return self._views[aggregator].report.working_banks.difference(*others)

    def _is_active(self, grant: Grant) -> bool:
        member = self.members.get(grant.aggregator)
        if (
            member is None
            or member.report.incarnation != grant.incarnation
            or is_closed(grant, member.report)
        ):
            return False
        location = self.locate_bank(grant.bank)
        if location is None or location is member:
            return True
        # The bank has moved. It may have uploaded first, which a later report of `member` would show.
        return (
            member.acknowledged_at < location.get_connection_time(self._run, grant.bank) + HEARTBEAT_SECONDS
        )


def is_closed(grant: Grant, report: Report) -> bool:
    """Return whether `report`, from the process that got `grant`, shows that it admits no more upload."""
    part = report.runs.get(grant.run)
    return grant.sequence <= report.sequence and (part is None or grant.bank not in part.working_banks)


def is_unresolved(grant: Grant, members: Mapping[str, Member]) -> bool:
    """Return whether `grant` may have admitted, or may still admit, an upload that no report shows."""
    member = members.get(grant.aggregator)
    return member is None or (
        member.report.incarnation == grant.incarnation and not is_closed(grant, member.report)
    )


@dataclass
class _Arrivals:
    times: list[float] = field(default_factory=list)
    batch_time: float | None = None


class LatencyTracker:
    """When the contributions and the batch of each aggregator became known in round `round_number`."""

    def __init__(self, round_number: int, is_sum_pushed: bool) -> None:
        self._round = round_number
        self._is_sum_pushed = is_sum_pushed
        self._arrivals: dict[str, _Arrivals] = {}

    def observe_report(self, aggregator: str, report: RunReport, now: float) -> None:
        """Note what is new in `report`."""
        if report.head_round == self._round - 1:
            arrivals = self._arrivals.setdefault(aggregator, _Arrivals())
            arrivals.times += [now] * (len(report.contributions) - len(arrivals.times))
            if report.batch and arrivals.batch_time is None:
                arrivals.batch_time = now

    def compute_latencies(
        self, grants: Iterable[Grant], members: Mapping[str, Member], started_at: float, now: float
    ) -> dict[str, Latency]:
        """Return each aggregator's time to deliver half of its `grants`, plus its batch's time in transit.

        Neither part depends on the slowest banks. Banks that are known to have dropped out do not count.
        """
        grants_by_aggregator: dict[str, list[Grant]] = {}
        for grant in grants:
            member = members.get(grant.aggregator)
            if member and (
                grant.bank in member.get_run(grant.run).report.serials or is_unresolved(grant, members)
            ):
                grants_by_aggregator.setdefault(grant.aggregator, []).append(grant)
        latencies = {}
        for aggregator, own_grants in grants_by_aggregator.items():
            arrivals = self._arrivals.get(aggregator, _Arrivals())
            median_index = (len(own_grants) - 1) // 2
            seconds = (
                now - started_at if len(arrivals.times) > MIN_DELIVERED_SHARE * len(own_grants) else math.inf
            )
            if median_index < len(arrivals.times):
                batch_time = now if arrivals.batch_time is None else arrivals.batch_time
                last_time = max((time for time in arrivals.times if time <= batch_time), default=batch_time)
                transit_seconds = batch_time - last_time if self._is_sum_pushed else 0.0
                seconds = arrivals.times[median_index] - started_at + transit_seconds
            latencies[aggregator] = Latency(seconds, len(own_grants))
        return latencies
