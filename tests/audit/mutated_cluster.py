"""The fork server of a local cluster, with one of `PLANTED_BUGS` in all its processes.

Its first argument is the name of the bug; the others are those of `fallowmere.cluster.children`.
"""

import runpy
import sys
from contextlib import ExitStack

from tests.support.mutation import Mutation

PLANTED_BUGS = {
    "commit_without_peers": [
        Mutation(
            "fallowmere.replication.leadership:Leadership.__init__",
            "get_majority(len(peers.urls) + 1) - 1",
            "0",
        ),
    ],
    # The count of payloads stays right, so no server notices.
    "first_payload_summed_repeatedly": [
        Mutation(
            "fallowmere.aggregator.accumulator:Accumulator._include_payloads",
            "self._take_payload(key)",
            "self._take_payload(key) and self._take_payload(next(iter(self._offsets)))",
        ),
    ],
    "publish_before_commit": [
        Mutation(
            "fallowmere.coordinator.term:Term._merge_round",
            "self.leader.confirm_commit(record)",
            "pass",
        ),
        Mutation(
            "fallowmere.coordinator.term:Term.__init__",
            "self._committer = committer",
            "self._committer = committer; committer.publish = leader.confirm_commit",
        ),
        Mutation(
            "fallowmere.coordinator.committer:Committer._commit",
            "await self._leadership.commit(record)",
            "parent and self.publish(record); await asyncio.sleep(1); await self._leadership.commit(record)",
        ),
    ],
    "seal_one_short_of_quorum": [
        Mutation("fallowmere.protocol.leader:Leader._collect", ">= self._policy.quorum", ">= 2"),
        Mutation("fallowmere.protocol.leader:Leader._create_grants", "self._selection_count", "2"),
    ],
    "meters_forget_charges": [
        Mutation("fallowmere.protocol.window:SlidingWindow._expire", "+ self._window_seconds", "- 3600"),
    ],
}

if __name__ == "__main__":
    with ExitStack() as stack:
        for mutation in PLANTED_BUGS[sys.argv.pop(1)]:
            stack.enter_context(mutation.apply())
        runpy.run_module("fallowmere.cluster.children", run_name="__main__", alter_sys=True)
