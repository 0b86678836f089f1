# A running client kept a damaged export as `current`

**Finder.** An independent tester (a model), from the code.

**Symptom.** After a file of `current` was damaged or deleted, every new scorer failed until the next version or a restart of the client. `status` called the version installed.

**Cause.** The client verified the files only when it switched to them. Afterwards it read only `version.json`.

**Fix.** It verifies them again whenever their metadata has changed, and exports the version from its stored head. `status` verifies them too.

**Limit.** Damage that changes no metadata, such as a failing disk's, is found by `status`, by each reader, and at the client's next start.

**Test.** `test_running_client_replaces_a_damaged_or_deleted_file_of_current`.
