# Calibration made a strong bounded column constant

**Found by.** An independent tester (a model).

**Symptom.** One bank of twelve silently ignored a credit score, and lost a third of its average precision.

**Cause.** A column that ends abruptly with low scores counted as a probable time, and became constant if the trusted rows gained 1.5 nats. Every bounded trust score
looks like that, and with under ten trusted frauds chance gives that gain.

**Fix.** Such a column needs 5 nats like any other, which a right model reaches with a probability below 0.7%. A constant column is named in a warning.

**Cost.** An undeclared week or month column needs more trusted frauds to be recognized. Without them, its training labels are those of a trust score whose highest values are safe,
so only a declared `time` can tell the two apart.

**Test.** `test_bounded_columns_are_kept_against_a_random_sample_of_trusted_rows`.
