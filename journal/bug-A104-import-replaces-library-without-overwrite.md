# A104. `import` replaces a library of functions without `--overwrite`

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import` without `--overwrite` replaces a library of functions that the cluster already has, and says nothing of it.

Promise: no command "overwrites the only copy of anything unless it was asked to", and P77. For keys, `import` refuses unless it is given `--overwrite`, and `restore` refuses a cluster that has functions.

Trigger: two Redis servers are brought into one cluster, each into a database of its own, and each has a library of the same name. That may be two releases of one library, or `mylib` from Redis's manual.

**Cause.** `copy_libraries` (crates/import/src/lib.rs) always sends `FUNCTION LOAD REPLACE`, and never looks at `may_overwrite`.

**Fix.** Libraries are compared before any key is copied. Without `--overwrite`, a run that would replace one that it did not load is refused.

**Test.** `a_library_is_replaced_only_when_told`. On real processes: `A104_import_replaces_a_library_without_overwrite.py` in `tests/bugs/cases`.
