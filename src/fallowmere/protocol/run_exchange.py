"""One run's part of the reports and the directives."""

from fallowmere.protocol.membership import Member
from fallowmere.protocol.messages import BankRunState, RunDirective, RunReport
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.status import Phase


def check_run_report(machine: RoundMachine, aggregator: str, report: RunReport) -> None:
    """Refuse `report` of `aggregator` unless it is well-formed and describes the history of `machine`."""
    head = machine.head
    if any(contribution.bank not in report.serials for contribution in report.contributions):
        raise RefusalError(Reason.MALFORMED, f"aggregator {aggregator} omits a contribution's serial")
    is_same_head = (report.head_round, report.head_state) == (head.round, head.state)
    if report.head_round >= head.round and not is_same_head:
        # This leader is deposed, or a forced recovery has abandoned the rounds that the aggregator knows.
        raise RefusalError(
            Reason.WRONG_BASE,
            f"aggregator {aggregator} has round {report.head_round} of run {machine.run} with state "
            f"{report.head_state}, which is not in this history; restart it if rounds were lost in a forced "
            "recovery",
        )


def create_run_directive(machine: RoundMachine, member: Member) -> RunDirective:
    """Return what the aggregator `member` must know of the run of `machine`."""
    state, policy, cohorts = machine.open_round, machine.policy, machine.cohorts
    view = member.get_run(machine.run)
    report = view.report
    is_collecting = machine.phase is Phase.COLLECTING and report.head_round == state.head.round
    return RunDirective(
        policy=policy,
        head=state.head if report.head_round < state.head.round else None,
        attempt=state.attempt,
        is_closing=state.closing_at is not None,
        is_sealed=machine.phase is not Phase.COLLECTING,
        is_finished=machine.phase is Phase.FINISHED,
        quorum_share=policy.quorum / min(cohorts.selection_count, policy.bank_count),
        work_seconds=cohorts.max_work_seconds,
        upcoming_banks=frozenset(
            bank for bank in cohorts.list_upcoming_banks(state.number) if bank in view.candidates
        ),
        instance=report.instance,
        candidate_version=view.candidate_version,
        missing_evidence=state.verdicts.find_missing_evidence(report.contributions if is_collecting else ()),
        rejections=state.get_durable_rejections(),
    )


def get_bank_run_state(machine: RoundMachine, bank: str) -> BankRunState:
    """Return what a starting process of `bank` must know before it takes work of the run of `machine`."""
    state = machine.open_round
    grants = [grant for grant in state.list_fresh_grants() if grant.bank == bank]
    held = state.get_reported_participation().held.get(bank) if grants else None
    return BankRunState(
        head_round=state.head.round,
        contribution=held.contribution if held else None,
        unresolved_attempt=max(
            (grant.attempt for grant in filter(state.is_unresolved, grants)), default=None
        ),
        last_merged_round=machine.last_merged_rounds.get(bank, 0),
    )
