# E178. `import` brings back a deleted library that the target had already

An independent check of the fixes found it on b2099de7. It is a narrow sibling of A119, and overwrites nothing.

- **Promise:** operations.md: without `--overwrite`, what others write meanwhile is kept, and listed. A119's entry says that a deleted library stays deleted.
- **Trigger:** the target has the source's library when the import begins. A client deletes it during the first pass. The next pass loads it again, and the import exits with 0.
- **Cause:** `Libraries::copy` (crates/import/src/libraries.rs) remembers only the libraries that it has loaded, and not those that it found equal.
- **Proposed fix:** remember those too, as ones that it may neither replace nor load again.
- **Repeated:** 3 of 3. It holds if this run loaded the library.

**Fix.** As proposed.

**Test.** `E178_import_brings_back_a_library_that_it_found_there.py` in `tests/bugs/cases`.
