# A following client crashed under conda's Python (fixed)

**Symptom.** Installed into conda-forge's Python 3.14, the demo ended on its second day with `AttributeError: module 'os' has no attribute 'memfd_create'`.
Every following client crashed at its first export. The workers of `predict`, `evaluate` and `explain` make the same call.

**Cause.** Python has that function only if the C library had it at build time, and this build targets an older one.

**Fix.** `memory.create_memory_file` calls the running C library. No other attribute of `os`, `signal`, `socket`, `fcntl`, `select`, `resource`, `time`, `mmap` or `ssl` that the source names is
missing in that build.
