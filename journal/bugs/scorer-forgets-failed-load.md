# A scorer stayed on a rolled-back version after one failed read

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** One EMFILE during the first call after a switch left the scorer on the earlier version until the next switch.

**Cause.** The scorer stored the file's signature whether or not the load had succeeded. Reading the code showed a second case: the
signature was taken before the link was resolved, so a switch and a rollback around one load paired one export's signature with another's model.

**Fix.** The signature is part of the loaded export, and is that of the resolved path. After an error of the operating system or a lack of
memory, the next call tries again. A damaged file is read again after 5 s, since hashing it at every call would cost far more than the call.

**Tests.** `tests/serving/test_export_scorer.py`: `test_failed_load_is_tried_again_at_the_next_call`,
`test_switch_and_rollback_around_a_load_end_on_the_current_export`.
