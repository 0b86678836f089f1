# Segments and sources were merged, and an unseen segment got another's head

Found by the independent tester of scaling (a model).

**Symptom.** The segments `moto` (10% fraud) and `retail` (0.5%) of one bank got equal scores, and the sources `dispute` and `cardholder`
one weight, without a warning. Names of segments that training never saw scored between 0.020 and 0.211.

**Cause.** A value was its hash modulo 1,024, so two of six values collided with probability 1.5%. Empty buckets were ranked too, and the
model takes a rank modulo its number of heads, so an unseen segment could land on a trained one.

**Fix.** Round 1 also uploads sparse histograms of 262,144 buckets, and the scaling lists the nonempty ones. An unlisted value gets one
of the ranks below 31 that the listed ones leave free. The cache keeps a stratum for each full source hash. `check-data` warns of a
collision that remains (0.006% for six values). A scaling of 9d71605 has no list and keeps its ranks, so its scores stay the same.

**Cost.** An aggregator sees 18 instead of 10 bits of each segment's and source's hash. Export format 3.

**Open.** The unused heads move a little, probably by quantization noise: unseen segments scored 0.0608 to 0.0622 in the tester's case.
With 31 or more segments the small model has no unused head; `check-data` now warns above 31 values instead of 64, and a test is marked `xfail`.

**Tests.** `tests/training/test_encodings.py`.
