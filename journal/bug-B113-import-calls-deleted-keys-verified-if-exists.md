# B113. `import` keeps deleted keys if the source refuses `EXISTS`

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import --overwrite` keeps keys that the source has deleted, and still says `verified against the source`, if the source answers `EXISTS` with an error.

Promise: it "deletes what the source no longer has". "If it exits with 0, all ... has been compared with the source".

Trigger: the import logs in to Redis as a user that may not run `EXISTS`. An operator who grants commands one by one, until the import stops complaining, ends with such a user, since no run ever complains of that command.

**Cause.** `delete_strays` (crates/import/src/lib.rs) deletes a key only if the answer equals 0, and takes every error for "it exists".

**Fix.** An error from `EXISTS` lists the key as not verified, and deletes nothing. A copy that cannot be read while its original is gone was overlooked in the same way, and is now deleted.

**Test.** `a_key_that_the_source_will_not_be_asked_about_is_neither_verified_nor_deleted`. On real processes: `B113_import_calls_deleted_keys_verified_if_exists_fails.py` in `tests/bugs/cases`.
