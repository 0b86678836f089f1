"""The schedules with whole states and with abandoned histories catch planted losses."""

from contextlib import ExitStack

import pytest

from tests.simulation.consensus import run_consensus_schedule
from tests.simulation.history_faults import AbandonedHistoryScript, WholeStateScript
from tests.simulation.test_consensus_bugs import SCHEDULE_COUNT, mutate

RANKING_BY_WATERMARK = (
    mutate("log.divergence:have_diverged", "older, newer = ", "return False; older, newer = "),
    mutate("recovery.start_rules:_check_seed_history", "seed.summary.head.round < round_number", "False"),
    mutate("sync.history:History.is_overridden", "self.is_forced", "True"),
)
# Each bug, with the schedules, a fault that they must cover, and the property that it must violate.
PLANTED_BUGS = {
    "staged_state_gets_no_file": (
        (WholeStateScript, "commit", "majority"),
        mutate("sync.blobs:Blobs.store_staged_blobs", "HEAD_KEY in staged.changes", "False"),
        mutate("sync.blobs:Blobs._list_skipped", "mirrored_index + 1, index", "0, 0"),
    ),
    "seed_from_other_run": ((AbandonedHistoryScript, "next_run", "durability"), *RANKING_BY_WATERMARK),
    "seed_from_before_restore": (
        (AbandonedHistoryScript, "full_restore", "durability"),
        *RANKING_BY_WATERMARK,
    ),
    "seed_from_before_override": ((AbandonedHistoryScript, "override", "durability"), *RANKING_BY_WATERMARK),
    "override_without_archive": (
        (AbandonedHistoryScript, "override", "abandoned_data"),
        mutate("sync.history:History._write_archive", "not self._is_archived", "False"),
    ),
}


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_planted_bug_is_caught(bug):
    (script_type, fault, property_name), *mutations = PLANTED_BUGS[bug]
    with ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutation.apply())
        outcomes = (run_consensus_schedule(seed, script_type) for seed in range(SCHEDULE_COUNT))
        assert any(fault in outcome.coverage and property_name in outcome.violations for outcome in outcomes)
