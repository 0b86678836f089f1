# A round without a sum was committed empty, and counted

**Found by** an independent tester (a model), whose record check showed an empty round after each reboot of the coordinators.

**How it showed.** A run with `rounds.count` lost one step, and an extension by one round trained nothing. A stall of 3 s did the same in a first round, whose third replica had not yet
announced its key. After such a round, two evaluation sums could differ in one bank.

**Cause.** Only a commit could draw a new secret. The stages saw the empty sum as a round, and the rule for evaluation sums looked only at the latest record.

**Fix.** A round without a seal is retried under its number: one write stores a new secret, lifts the rejections, and raises the attempt beyond the staleness limit. Aggregators and banks
already drop stale payloads, so they needed only the new keys, which come with the directive and the proof. The leader ignores the evidence of stale payloads, which it would otherwise reject.

A round with a seal cannot keep its number, because its masks may have been released. Nor can one whose layout must change, which is part of the committed state. These still commit an empty record.
The state counts them, the stages never see them, and `rounds.count` excludes them. The record names the banks of the sums that the next one must not nearly repeat.
That covers every stage but training: a seal of round 1 that is abandoned for one revoked bank would otherwise differ from the next in that bank's histograms.

My first version compared with one earlier sum at a time, and a second tester made it reach the quorum before the second comparison. The banks to leave out are now chosen against all
of them together (`test_repeated_sum_differs_from_both_earlier_sums_in_a_whole_group`).

**Not done.** A reboot between a seal and its commit still leaves such a record: 1 of 9 abandoned rounds in a record of a service under reboots. A reboot looks like a restore, after which
another seal may have been released. A second write, which marks the seal as acknowledged and for which the holders wait, would settle that: a marked seal could be completed, and an unmarked one
retried. It would add a third write and an fsync to every masked round, to save a record that changes nothing (`tests/test_known_issues.py`).
The limit of 1,000 rounds for a run without `rounds.count` includes these records.

**Cost.** A retry doubles the round's timeout, as stale payloads do. Commit records have format 6.

**Tests.** `test_reboot_before_a_seal_is_stored_retries_the_round_under_its_number`, `test_rounds_without_a_sum_count_towards_nothing`, `test_repeated_sum_is_compared_with_the_sums_before_a_skipped_round`, and the simulation, whose `check_no_empty_round`
now accepts an empty round only with a seal or a changed layout.
