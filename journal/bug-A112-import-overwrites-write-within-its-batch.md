# A112. `import` without `--overwrite` replaces a write that lands within its batch

The independent check of the fixes to users, scripts and import found it on 4cd9b001.

**How it shows.** A client writes a key after the import has read its batch, and before it has written that key. The confirmed write is deleted, and the import exits with 0.

**Cause.** A108's fix judged a whole batch first, and then wrote it unguarded.

**Fix.** A small new key is made by a script that first checks that it is missing. Any other is read again and written under `WATCH`. [430](430-guarding-an-imports-writes.md) has the options, the costs, and what a very large value leaves unguarded.

**Test.** `a_write_between_the_reading_and_the_writing_of_a_batch_is_kept`.
