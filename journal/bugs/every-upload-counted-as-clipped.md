# Every upload of an ordinary run counted as clipped

**Symptom.** On real-size `irregular` data, `clipped_count` was 60 of 60 from round 30 on.

**Reproduced** on `real-irregular-102-60`. Only the embedding's segment is affected. Its median norm was 1.5 times the limit in round 13, and 3 to 4
times from round 25 on.

**Cause.** A row's curvature grows with the square of the first-layer weights that read it, and priority sampling puts the curvature of thousands of
rows into 192. The limit is a fixed share of the banks' mean weight. Clipping scales gradient and curvature alike, so no row's Newton target changes.
It strengthens the embedding's prior by the same factor.

**My wrong guess** was that this costs quality. It is the limit that keeps the tables from overfitting. Mean AP of the delivered model, 20 real-size banks:

| | `typical-100` | `disputed-101` | `irregular-102` | Embeddings clipped in round 80, `disputed` and `irregular` |
| --- | --- | --- | --- | --- |
| The codec clips | 0.198 | 0.293 | 0.287 | 10 and 20 |
| 16 times the limit | 0.195 | 0.292 | 0.278 | |
| **The bank scales its upload to the largest limit** | 0.198 | 0.294 | 0.282 | 0 and 5 |

With 60 banks and 8 times the limit, `irregular-102` had 0.252 in round 50, against 0.260. The first and the last line apply nearly the same factor,
and I did not find out why they differ on `irregular`; each is one run.

**Fix.** The bank applies the factor itself, from the expected norm after sampling. The limits are unchanged, so a hostile bank gains nothing, and
`clipped_count` can again show one.

**What remains.** The tables are clipped in the first step, when the banks' weight is unknown, and the dense directions by about a factor of 2 in the
next three. Both only shorten those steps. Banks that are much larger than the typical one are still clipped.

**Test.** `tests/bilevel/test_table_uploads.py`. No test runs a real-size consortium.
