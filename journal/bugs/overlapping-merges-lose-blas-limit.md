# After two merges had overlapped, later ones ran on all threads of BLAS

**Found by.** The developers, with four concurrent runs of the main job on separate machines.

**Symptom.** A merge took 3 to 11 s instead of 0.3 to 0.8, with the leader's four cores fully in user mode. An earlier run of the same test had not shown it.
The results of BLAS depend on its thread count, so such a round may also fail the audit's recomputation. That was not checked.

**Cause.** threadpoolctl 3.8 lets only one thread change OpenBLAS's limit, and silently ignores the others until that thread has left all its `with` blocks. `limit_blas_threads` entered a block in one thread and left it in
whichever ended last. That broke the library's count, so a thread of the pool kept the control for good, restored all threads, and every other thread's limit was ignored. Local runs hide it, because `simulate` starts its processes with one thread.

**Fix.** Each change of the limit gives the control up at once, through the public interface. In the same test, merges then took 0.3 to 1 s.

**Test.** `tests/training/test_blas_threads.py`.
