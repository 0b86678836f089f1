# An empty numba cache file failed a run

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** With an empty cache file, a run failed at its tree stage with `EOFError`, also after `run resume`. Without a writable cache
directory, or with a full one, compiling raised an error.

**Cause.** numba writes its cache without fsync or a checksum, and lets every error of the cache escape.

**Fix.** `kernel_cache.py` gives the kernels of the trees and of the codec a cache whose entries have a digest. An entry that cannot be
read is compiled and stored again, and a failed write is ignored. Dropping the cache would cost each process about a second for the trees and
several for the codec. The module subclasses numba's internal cache classes, so CI runs its test on the lowest numba too.

**Test.** `tests/test_kernel_cache.py`.
