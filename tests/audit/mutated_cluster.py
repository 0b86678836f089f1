"""The fork server of a local cluster, with one of `PLANTED_BUGS` in all its processes.

Its first argument is the name of the bug; the others are those of `fallowmere.cluster.fork_program`.
"""

import runpy
import sys
from contextlib import ExitStack

from tests.support.mutation import Mutation

PLANTED_BUGS = {
    "commit_without_peers": [
        Mutation(
            "fallowmere.replication.peers:Peers.__init__",
            "get_majority(len(self.names) + 1) - 1",
            "0",
        ),
        # A follower that fsyncs before the leader would complete a majority by chance.
        Mutation(
            "fallowmere.replication.service:PeerService.wait_for_watermark",
            "return await self._signal",
            "await self._signal.wait_until(lambda: False, 0.5); return await self._signal",
        ),
    ],
    # The count of payloads stays right, so no server notices.
    "first_payload_summed_repeatedly": [
        Mutation(
            "fallowmere.aggregator.accumulator:Accumulator._include_payloads",
            "self._take_payload(key)",
            "self._take_payload(key) and self._take_payload((next(iter(self._offsets)), ''))",
        ),
    ],
    # Under masks, a sum of other payloads is unreadable, so this bug follows the unmasking and the checksums.
    "unmasked_sum_doubled": [
        Mutation(
            "fallowmere.masking.masked_sum:MaskedSum.decode",
            "self._get_total()",
            "Share(self._get_total().words * 2, self._get_total().elements)",
        ),
    ],
    "publish_before_commit": [
        Mutation(
            "fallowmere.coordinator.rounds:RoundDriver._commit_round",
            "record = await",
            "committer.publish = lambda record: (self.machine.confirm_commit(record, get_loop_time()), "
            "self.open_round(), self._send_directives()); "
            "await committer.commit_merged(merged, *encode_ledger_write(write.entry, write.obsolete)); "
            "self.is_writing = False; self._pushed_sums.clear(); self._announce_change(); return; await",
        ),
        Mutation(
            "fallowmere.coordinator.committer:Committer._commit_record",
            "await evaluate_failpoint(RoundPhase.STORE, record.round)",
            "record.round and self.publish(replace(record, index=record.round, log_parent=record.parent)); "
            "await asyncio.sleep(1)",
        ),
    ],
    "seal_one_short_of_quorum": [
        Mutation(
            "fallowmere.protocol.round_machine:RoundMachine._seal_round",
            "state = self.open_round",
            "state = self.open_round; holdings = {name: held[:2] for name, held in holdings.items()}",
        ),
        # The key holders would refuse that seal.
        Mutation("fallowmere.masking.seals:find_cohort_violation", "bank_count < required_count", "False"),
        # So would the leader, if it judged the round between the seal and the release.
        Mutation(
            "fallowmere.masking.abandonment:_find_seal_violation", "len(seal.envelopes) < quorum", "False"
        ),
    ],
    "meters_forget_charges": [
        Mutation("fallowmere.protocol.window:SlidingWindow._expire", "+ self._window_seconds", "- 3600"),
    ],
}

if __name__ == "__main__":
    with ExitStack() as stack:
        for mutation in PLANTED_BUGS[sys.argv.pop(1)]:
            stack.enter_context(mutation.apply())
        runpy.run_module("fallowmere.cluster.fork_program", run_name="__main__", alter_sys=True)
