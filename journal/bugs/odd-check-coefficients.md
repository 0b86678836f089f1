# The norm checks did not see half the modulus

**Symptom.** Three payloads passed the checks of masked uploads with probability 1. Four short values of (p + 1) / 2 gave a usable sum of 2.4e10 limits.
Flipping the top bit of every word, or counters of (1/2, 1/2, 1/2, -1/2), skipped each round without naming a bank. No release had these checks on a cluster.

**Cause.** Every coefficient of the sketches and projections was 1 or -1. Both are odd, and half the modulus equals its own negative, so an even number of
such terms cancels under any signs.

**Fix.** A projection's coefficients are 0 with probability 1/2, and half of a sketch's buckets omit one word, so no parity is known. Omitting the word
without lowering the expected energy let 151 instead of about 110 of 200 payloads pass at 1.57 times the limit; the threshold now uses the mean number of terms.
An envelope's digests and ciphertexts must also have their exact sizes, because it could carry megabytes into the replicated seal.

**Test.** `tests/masking/test_hostile_uploads.py`. In a second attack with 9 constructions, 3 layouts and 250 challenges, none of 6,750 payloads passed.
