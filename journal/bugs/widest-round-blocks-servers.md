# With 10,000 columns and a cohort of 1,024, round 1 deposed two leaders

**Found by.** The developers, with three real banks, those settings and a budget that fits the upload of 48 MB. It showed in one of two runs, on busy cores; in the other, the longest stall was 1.0 s. With the fix it was under 0.4 s.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Each leader's event loop stopped for 2.1 to 2.4 s at the first upload, so another replica took over and did the same. | The norm check generated the whole key stream of its sample, only to skip it, and held the GIL meanwhile. | AES-CTR starts at an offset: 3 ms instead of 0.39 s on an idle core. Long streams are generated 1 MB at a time. No bit changes. |
| By reading: three such uploads fill an aggregator's 128 MB, so three banks at 10 Mbit/s would keep all others waiting, and its link 97% idle. | An upload held its memory while it arrived. | A payload of over 4 MB arrives in a file, and takes memory only while it is checked and added. |

**Cost.** Such a payload is written twice, and an aggregator needs up to twice the disk space for that round.

**Tests.** `tests/masking/test_streams.py` and `tests/aggregator/test_large_uploads.py`.
