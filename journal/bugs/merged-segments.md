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

**Second fix.** With 31 or more segments the small model had no unused head. The list of buckets now has a placeholder at every rank
that selects its last head, and unseen segments get those ranks, which are free in the full model too. Stored scalings have no placeholder
and keep their scores. A 32nd head was rejected, because it changes the uploads of every run. The cost: the small model has
heads of their own for 30 segments instead of 31, and `check-data` warns above 30 values.

**Tests.** `tests/training/test_encodings.py`.
