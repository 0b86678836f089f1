# The child of a warm start added the whole base tables again

**Found by.** Reading the code (a model), while base tables were reused for a replaced category key.

**How it showed.** A run from a plain export keeps that export's tables frozen, and shrinks them by `base_table_scale`. A run from that run's model
began with the factor 1. With a factor of 0.25, its category effects were four times the parent's, and so was the candidate that stood for the parent.

**Cause.** The factor is a parameter, and a coordinator's export or a parent has only the exported blocks. The base itself is in the scaling, which is
copied whole.

**Fix.** `create_export_file` multiplies the base by the factor. A coordinator's export that an earlier commit wrote has lost it; export again.

**Test.** `test_shrunk_base_tables_stay_shrunk_in_the_next_run` in `tests/runs/test_parents.py`.
