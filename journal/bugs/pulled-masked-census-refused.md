# A pulled sum of the first masked round was always refused

**Symptom.** A planted bug of the audit's tests never committed round 1. The leader suspended a healthy aggregator again and again, with
"sum has invalid counts for 2 payloads".

**Cause.** `add_partial_sums` checked all counts after frame 0, where an `IntegerSum` has them. A masked sum with a public census has the
census's counts in frame 1. Pushed sums are checked when they are whole, and small consortia nearly always push, so only that test pulled one.

**Fix.** `MaskedSum.check_frame_counts` checks what each frame claims, for each answer, so a wrong count still names its aggregator.

**Test.** `tests/transport/test_sums.py::test_masked_sums_with_a_public_segment_are_pulled_from_two_aggregators`
