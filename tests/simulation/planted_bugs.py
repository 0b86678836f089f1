"""One-line bugs, each with the property whose check must catch it."""

from typing import NamedTuple

from tests.simulation.world import run_schedule
from tests.support.mutation import Mutation

_LEADER = "fallowmere.protocol.leader:Leader"
_SCHEDULER = "fallowmere.protocol.scheduler:Scheduler"
_MACHINE = "fallowmere.protocol.round_machine:RoundMachine"
_COLLECTOR = "fallowmere.protocol.round_collector:RoundCollector"
_AGGREGATOR = "fallowmere.protocol.aggregator:AggregatorCore"
_RUNNER = "fallowmere.coordinator.epoch:EpochRunner"
_DRIVER = "fallowmere.coordinator.rounds:RoundDriver"
_PARTICIPATION = "fallowmere.protocol.participation:RoundParticipation.__init__"
_ABANDONMENT = "fallowmere.masking.abandonment"
_LEDGER = "fallowmere.protocol.ledger:Ledger"


class PlantedBug(NamedTuple):
    """A bug that `is_rare` shows in few schedules, so only the benchmark looks for it."""

    violated_property: str
    mutation: Mutation
    profile: str = "mixed"
    is_rare: bool = False


PLANTED_BUGS = {
    "seal_one_short_of_quorum": PlantedBug(
        "quorum",
        Mutation(
            f"{_MACHINE}.__init__",
            "self.policy = policy",
            "from msgspec.structs import replace; "
            "self.policy = replace(policy, quorum=max(policy.quorum - 1, 1))",
        ),
    ),
    "staleness_limit_off_by_one": PlantedBug(
        "at_most_once",
        Mutation("fallowmere.protocol.settings:Policy.get_oldest_attempt", "limit\n", "limit - 1\n"),
    ),
    "aggregator_keeps_contributions_after_commit": PlantedBug(
        "at_most_once",
        Mutation(f"{_COLLECTOR}._open_round", "self.contributions, self.serials = {}, {}", "pass"),
    ),
    "aggregator_accepts_body_after_commit": PlantedBug(
        "at_most_once",
        Mutation(
            f"{_COLLECTOR}.accept_payload",
            "self.check_base(offer)",
            "self._payload_attempts[offer.bank, offer.digest] = offer.attempt",
        ),
    ),
    "leader_trusts_lagging_report": PlantedBug(
        "at_most_once",
        Mutation(
            _PARTICIPATION,
            "view.report.head_round != round_number - 1",
            "False",
        ),
    ),
    "tree_requests_child_twice": PlantedBug(
        "at_most_once",
        Mutation(
            "fallowmere.protocol.tree:build_sum_requests",
            "relays) == root",
            "relays) == root or root is None",
        ),
    ),
    "private_state_advances_without_merge": PlantedBug(
        "at_most_once",
        Mutation("fallowmere.protocol.participant:accept_outcome", "if is_merged else", "if True else"),
    ),
    "grant_is_reusable": PlantedBug(
        "budget", Mutation(f"{_AGGREGATOR}.admit_upload", "self._grants.pop(bank)", "self._grants[bank]")
    ),
    "repeated_directive_renews_grant": PlantedBug(
        "budget",
        Mutation(f"{_AGGREGATOR}.receive_directive", "grant.sequence > previous.sequence", "True"),
        profile="tight_budget",
    ),
    "open_grants_are_not_charged": PlantedBug(
        "budget", Mutation(f"{_LEDGER}.get_usage", " + self._reserved[bank]", "")
    ),
    "new_leader_forgets_charges": PlantedBug(
        "budget",
        Mutation(f"{_LEADER}.__init__", "budget, entries)", "budget, list(entries)[-1:])"),
    ),
    "ledger_time_follows_local_clock": PlantedBug(
        "budget", Mutation(f"{_SCHEDULER}.__init__", "ledger.time - now", "0.0"), profile="tight_budget"
    ),
    "charges_expire_early": PlantedBug(
        "budget",
        Mutation(
            "fallowmere.protocol.window:SlidingWindow._expire", "+ self._window", "+ 0.9 * self._window"
        ),
    ),
    "grants_of_lost_aggregator_never_expire": PlantedBug(
        "liveness",
        Mutation(f"{_LEDGER}.pop_obsolete_entries", "self._release_grant(grant_id)", "pass"),
        is_rare=True,
    ),
    "charges_expire_far_too_late": PlantedBug(
        "liveness", Mutation(f"{_LEDGER}.__init__", "Window(budget.window", "Window(100 * budget.window")
    ),
    "new_leader_does_not_wait_for_reports": PlantedBug(
        "single_upload",
        Mutation(
            f"{_SCHEDULER}.awaits_takeover_reports",
            "now < self._takeover_deadline",
            "False",
        ),
        profile="failover",
    ),
    "publish_before_commit": PlantedBug(
        "committed_reads",
        Mutation(
            f"{_DRIVER}._commit_round",
            "record = await",
            "self.machine.confirm_commit(merged.record, get_loop_time()); self._send_directives(); "
            "record = await",
        ),
    ),
    "skipped_round_counts_as_merged": PlantedBug(
        "at_most_once",
        Mutation("fallowmere.protocol.records:CommitRecord.includes", "not self.is_skipped", "True"),
    ),
    "catch_up_ignores_a_held_payload": PlantedBug(
        "at_most_once",
        Mutation("fallowmere.protocol.run_exchange:get_bank_run_state", "if grant.bank == bank", "if False"),
        profile="restored_bank",
    ),
    "revoked_contribution_is_merged": PlantedBug(
        "revocation", Mutation(_PARTICIPATION, "], revoked_serials)", "], frozenset())")
    ),
    "revocation_returns_during_a_merge": PlantedBug(
        "revocation",
        Mutation(f"{_RUNNER}.revoke_certificates", "for run in self.drivers", "for run in ()"),
        profile="revocation",
    ),
    "grant_admits_upload_of_another_run": PlantedBug(
        "isolation",
        Mutation(
            f"{_AGGREGATOR}._get_valid_grant",
            "(grant.run, grant.sequence, grant.round) == (offer.run, offer.grant, offer.round)",
            "grant.sequence == offer.grant",
        ),
        profile="concurrent",
    ),
    "contributions_of_another_run_are_sealed": PlantedBug(
        "isolation",
        Mutation(
            _PARTICIPATION,
            "for view in self._views.values()",
            "for view in [view for member in members.values() for view in member.runs.values()]",
        ),
        profile="concurrent",
    ),
    "each_run_has_its_own_budget": PlantedBug(
        "budget",
        Mutation(
            "fallowmere.protocol.sharing:Contention.can_reserve",
            "self._scheduler.can_reserve(bank, self.get_required_bytes(bank, upload_bytes), self._now)",
            "upload_bytes + self._scheduler.ledger.get_granted_bytes("
            "self._stream, bank, self._scheduler.get_ledger_time(self._now)"
            ") <= self._scheduler.ledger.max_reservable_bytes",
        ),
        profile="concurrent",
    ),
    "pause_forgets_the_attempt": PlantedBug(
        "attempts",
        Mutation(f"{_LEDGER}.list_open_attempts", "self._open_attempts | (", "("),
        profile="concurrent",
    ),
    "pause_does_not_stop_the_rounds": PlantedBug(
        "stops",
        Mutation(
            "fallowmere.coordinator.service:RunService.apply_event",
            "event in (RunEvent.PAUSE, RunEvent.CANCEL)",
            "False",
        ),
        profile="concurrent",
    ),
    "new_leader_ignores_the_stored_seal": PlantedBug(
        "one_sum",
        Mutation(
            "fallowmere.coordinator.masking.epoch_masking:EpochMasking.create_round",
            "store.decode_seal(self._entries, head.run_id)",
            "None",
        ),
        profile="masked_failover",
    ),
    "every_restart_of_all_replicas_counts_as_a_restore": PlantedBug(
        "availability",
        Mutation("fallowmere.replication.sync.history:History.export_mirror", "not is_continuous", "True"),
        profile="masked_failover",
    ),
    "new_leader_skips_a_sealed_round": PlantedBug(
        "availability",
        Mutation(
            "fallowmere.masking.sealing:Sealer._start_round",
            "self._write_seal(event.stored_seal)",
            "self._skip_round(RESTORE_REASON)",
        ),
        profile="masked_failover",
    ),
    "stored_seal_outlives_a_revocation": PlantedBug(
        "revocation",
        Mutation(f"{_ABANDONMENT}:_find_seal_violation", "= conditions.revoked_serials", "= frozenset()"),
        profile="pause_at_takeover",
    ),
    "stored_seal_outlives_its_quorum": PlantedBug(
        "quorum",
        Mutation(f"{_ABANDONMENT}:_find_seal_violation", "len(seal.envelopes) < quorum", "False"),
        profile="change_cohort",
    ),
    "open_round_outlives_its_cohort": PlantedBug(
        "liveness",
        Mutation(f"{_ABANDONMENT}:find_abandonment", "if capacity < ", "if False and capacity < "),
        profile="change_cohort",
    ),
    "open_round_outlives_its_keys": PlantedBug(
        "liveness",
        Mutation(f"{_ABANDONMENT}:find_abandonment", " or _find_key_change(holders)", ""),
        profile="rekey_coordinator",
    ),
    "rejections_keep_a_round_open": PlantedBug(
        "liveness",
        Mutation(f"{_ABANDONMENT}:find_abandonment", "if conditions.blocking_banks", "if False"),
        profile="outdate_pins",
    ),
    "unsealed_round_is_committed_empty": PlantedBug(
        "availability",
        Mutation(f"{_ABANDONMENT}:find_abandonment", "keeps_number=True", "keeps_number=False"),
        profile="rekey_coordinator",
    ),
    "unverified_upload_is_sealed": PlantedBug(
        "verification",
        Mutation("fallowmere.protocol.verdicts:Verdicts.is_pending", "self.is_masked and", "False and"),
        profile="masked",
    ),
}


def find_revealing_seed(bug, seeds):
    """Return the first of `seeds` whose schedule violates the expected property with `bug`, or `None`."""
    with bug.mutation.apply():
        return next(
            (seed for seed in seeds if bug.violated_property in run_schedule(seed, bug.profile).violations),
            None,
        )
