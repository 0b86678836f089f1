"""The consensus schedules catch a planted bug in each part of the replication core."""

from contextlib import ExitStack

import pytest

from tests.simulation.consensus import run_consensus_schedule
from tests.simulation.consensus_faults import FaultScript
from tests.simulation.history_faults import (
    LostStagedWriteScript,
    SecondCopyScript,
    StagedOnlyScript,
    WatchGapScript,
)
from tests.support.mutation import Mutation

SCHEDULE_COUNT = 100


def mutate(target, original, replacement):
    return Mutation(f"fallowmere.replication.{target}", original, replacement)


# Each bug, and the properties of which it must violate one.
PLANTED_BUGS = {
    "store_skips_older_deltas": (
        {"majority"},
        mutate("log.index:LogIndex.list_dependencies", "not entry.is_snapshot", "False"),
        mutate("sync.blobs:Blobs._list_skipped", "mirrored_index + 1, index", "0, 0"),
    ),
    "store_accepts_torn_delta": (
        {"no_crash", "exact_state", "durability"},
        mutate("writes:decode_frame", "compute_digest(content).encode() != view[:DIGEST_LENGTH]", "not view"),
    ),
    "store_accepts_torn_snapshot": (
        {"exact_state"},
        mutate("state_chain:_read_verified", " == digest", ""),
    ),
    "mirror_ignores_watch_gap": (
        {"durability"},
        mutate("sync.follower:Follower._apply_batch", "next_revision != revision + 1", "False"),
    ),
    "mirror_forgets_staged_write": (
        {"durability"},
        mutate("mirror:Mirror._load_staged_write", "write.base == self.state.watermark", "False"),
    ),
    "commit_without_followers": (
        {"majority"},
        mutate("leadership:Leadership._wait_for_followers", "self._peers.required_count", "0"),
    ),
    "commit_counts_lost_staged_write": (
        {"majority"},
        mutate("replicator:Replicator.list_holders", "revision == pending", "revision >= pending"),
    ),
    "join_without_barrier": (
        {"majority"},
        mutate("sync.follower:Follower.catch_up", "await self._client.write_changes", "_ = "),
    ),
    "gate_trusts_restarted_replica": (
        {"durability", "single_leader"},
        mutate("recovery.start_rules:_check_quorum", "+ untrusted_count", ""),
    ),
    "witness_accepts_older_disk": (
        {"durability", "single_leader"},
        mutate("witness:Witness.__init__", "state.includes_state(previous.state)", "True"),
    ),
    "witness_needs_no_confirmation": (
        {"durability", "single_leader"},
        mutate("recovery.start_rules:_has_current_disk", ">= minority", ">= 0"),
    ),
    "generation_drops_staged_write": (
        {"durability"},
        mutate("sync.history:History.export_mirror", "entries.update(staged.changes)", "pass"),
    ),
    "generation_from_older_disk": (
        {"durability", "single_leader"},
        mutate("recovery.start_rules:decide_start", "lambda report: report.position", "lambda report: 0"),
        mutate("recovery.start_rules:confirm_seed", "report.position > own.position", "False"),
    ),
    "election_claim_ignores_epoch": (
        {"single_leader"},
        mutate("leadership:Leadership._claim_epoch", 'EPOCH_KEY, b"%d" % (self.epoch - 1)', '"barrier", b""'),
    ),
    "election_leaves_commit_unfinished": (
        {"durability", "no_crash"},
        mutate("leadership:Leadership._claim_epoch", "self._history.position.head is not None", "False"),
    ),
}
# Only about one mixed schedule in a hundred exposes these.
FOCUSED_SCRIPTS = (
    dict.fromkeys(("commit_counts_lost_staged_write", "join_without_barrier"), LostStagedWriteScript)
    | {"mirror_ignores_watch_gap": WatchGapScript, "witness_accepts_older_disk": SecondCopyScript}
    | dict.fromkeys(("mirror_forgets_staged_write", "generation_drops_staged_write"), StagedOnlyScript)
)


def find_violating_seed(bug, seeds):
    script_type = FOCUSED_SCRIPTS.get(bug, FaultScript)
    properties, *mutations = PLANTED_BUGS[bug]
    with ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutation.apply())
        return next(
            (
                seed
                for seed in seeds
                if properties & run_consensus_schedule(seed, script_type).violations.keys()
            ),
            None,
        )


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_planted_bug_is_caught(bug):
    seed = find_violating_seed(bug, range(SCHEDULE_COUNT))
    assert seed is not None
    if bug in FOCUSED_SCRIPTS:
        # Otherwise the schedule might fail whatever is planted. test_consensus.py runs the mixed ones.
        assert run_consensus_schedule(seed, FOCUSED_SCRIPTS[bug]).violations == {}
