# A custom model that was installed later was trained and never exported

**Found by** an independent tester (a model), in code that had not been released.

**Symptom.** The run finished, and every export failed with "No module named" until the client was restarted.

**Cause.** The trainer is a new interpreter. Exports were forked from a copy of the client as it started, with its import paths and caches.

**Fix.** A custom model is exported by a new interpreter too, which costs 2 to 3 s of CPU time for each version. `importlib.invalidate_caches`
in the fork would miss a `.pth` file, as `pip install -e` writes.

**Test.** `tests/client/test_following_policy.py::test_custom_model_that_is_installed_after_the_clients_start_is_exported`.

**The same cause again.** A client that was started with a closed standard input gave its exports `sys.stdin = None`, and installed
nothing. The fork now opens its own streams (`tests/client/test_export_server.py`).
