# A120. `import` without `--overwrite` brings back jobs taken from a large list that it is still writing

An independent check of the operator's tools found it on b27e8722. It is a sibling of A113.

**How it shows.** A list of 400,000 jobs takes several transactions. After the first, a client takes the 49,950 jobs that are there, which is confirmed. The next pass writes the whole list again, so they can be taken twice. The import lists nothing, and exits with 0.

Promise: P90. operations.md: "Keys that others write meanwhile are then kept, and listed". Entry 430 admits only writes that leave the length as it was.

**Cause.** `replace` (crates/import/src/writing.rs) sees the other write, but returns `Overtaken`, just as if it had written nothing. So `Import::copy` notes nothing in `OwnKeys`, and the next pass takes the missing key for a free one.

**Proposed fix.** If a value is overtaken after its first part, note the key as another writer's for the rest of the run, and list it.

**Fix.** As proposed.

**Test.** `A120_import_brings_back_a_large_lists_jobs.py` in `tests/bugs/cases`.
