# 205. Merging the store

**The problem.** 496776a and e20c5aa both grew from 253b789. In the store, one had 1,600 lines of fixes and their tests. The other had scripts, streams, more types and a new way to prefetch, and had split off
the crates `command` and `script`. A trial merge had 42 conflicts there.

**The method.** A three-way merge of those three crates alone, under today's server. Then three checks:

- Every test of either side is still there by name, but for those below.
- Each line that 496776a had added was looked for in the result. Those that are missing were renamed, or rewritten for the new interfaces.
- The data of 496776a and of older releases opens (`old_formats.rs`).

**Numbers on disk.** Both sides had used opcodes 25 and 26. Those of 496776a were released, so they stay, and e20c5aa's moved to 27 and above. The one table is in `store/src/effect.rs`.

**Twice, a clean merge was wrong.**

- One side counted lists and sorted sets in the keyspace, and the other made the keyspace swap its entries for each database. The count now lives with the entries.
- Both sides had made `SCAN`'s cursor small, in different files. Applied together, the second undid the first, and a gateway with 128 shards dropped the connection. The three checks missed it, since they look
  for a fix that is absent and not for one that is there twice. It was on the main branch for a while, and an independent check found it.

**Keys logged by pattern stay out for now.** A worker keeps only as much room for a snapshot as the log that it replaces takes. Each version of a log needs few patterns, but a snapshot meets them all mixed, and falls back to full names.
So it could be the larger. `a_snapshot_is_no_larger_than_the_log_that_it_replaces` guards that, and the patterns must pass it when they return with their four tests.

**Commands that the server cannot serve yet.** The store runs `BLPOP` without waiting and `PUBLISH` with nobody listening. The gateway already refused them, but a native client goes straight to a worker. So the worker refuses
them too, from one list in the crate `command`, which loses a line as each feature arrives.

**Not measured:** what the new prefetching gains by itself. The machine was too busy.

**Tests that changed.** `the_manual_in_docs_is_current` is now `the_manual_and_the_table_for_clients_are_current`, and checks both.
