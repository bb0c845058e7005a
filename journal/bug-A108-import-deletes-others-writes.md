# A108. `import` without `--overwrite` deletes keys that others write meanwhile

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** A database is empty as the import begins, and another service then writes to it. The next pass deletes that confirmed key, and the import exits with 0. That breaks P90.

**Cause.** `--overwrite` was checked only when a database was first seen. Every pass then deleted or rewrote whatever differed from the source.

**Fix.** Without `--overwrite`, a run remembers a hash of each value that it writes (`import/own_keys.rs`), and replaces or deletes only a key that still has that value. Any other is kept, and listed as not copied.
An import is still no transaction: if another client writes a key of the source's between the import's reading and writing of that key, the later write wins.

The same check suspected that a Sentinel, which lists no keys, would pass for an empty source. One is now refused.

**Cost.** About 20 to 40 bytes of the command's memory for each key.

**Test.** `what_others_write_during_an_import_is_kept_and_named`.
