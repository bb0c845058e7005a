# E173. `import` takes its own hash for another writer's once a field expires

The independent check of the fixes to users, scripts and import found it on 4cd9b001.

**How it shows.** A field's deadline draws near between two passes, and the source changes that hash. The import says that something else has written it, leaves it stale, and fails.

**Cause.** A108's fix brought it. Its digest covered only the fields that were not about to expire, so it changed with time.

**Fix.** Each field with a deadline has a digest of its own, of 16 bytes, and may be missing once it is due.

**Test.** `a_field_that_expires_is_not_taken_for_another_writers_work`, and `a_field_may_be_missing_only_once_it_is_due`.
