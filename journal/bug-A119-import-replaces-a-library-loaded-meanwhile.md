# A119. `import` without `--overwrite` puts its library back over one that a client has loaded since

An independent check of the operator's tools found it on b27e8722. It is a sibling of A104 and A108.

**How it shows.** The first pass copies a library. A client then sends `FUNCTION LOAD REPLACE` with newer code, which is confirmed. The next pass puts the source's code back, lists nothing, and the import exits with 0.

Promise: P90. operations.md says that a run without `--overwrite` that would replace a library is refused.

**Cause.** `Libraries::loaded` (crates/import/src/libraries.rs:32) remembers only names, so any code under such a name counts as this run's. By reading, a library that a client deletes is loaded again too, as keys were in A113.

**Proposed fix.** Remember the code that was loaded. Replace a library only if the target still has that code, and otherwise list it, as for a key.

**Fix.** As proposed. A library that a client has deleted stays deleted too.

**Test.** `A119_import_replaces_a_library_loaded_meanwhile.py` in `tests/bugs/cases`.

**Cost.** The comparison and the load are two commands. So if the source's library changes too, a client's load that falls between them is still replaced.
