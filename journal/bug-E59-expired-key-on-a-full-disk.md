# E59. On a full disk, a read that meets an expired key is refused

**Open.** The tester of the promises found it on real processes, along with [E58](bug-E58-deferred-command-fails-its-neighbours.md). 253b789 does the same.

**How it shows.** A shard serves only reads, and one of its keys passes its deadline. `GET` of that key gets `TRYAGAIN` until the disk has room. So does `KEYS`, or a page of `SCAN`, that would match the key, so a whole scan cannot end. That breaks P57.
On the session port the error halts the session, and the reads that travel in one request with it fail too. `DBSIZE` counts the key meanwhile. Nothing is lost.

**Cause.** A key that has been seen to be gone must never come back, even under a clock that is behind. So the read logs the key's deletion, and this shard can log nothing.

**Why it is open.** These were argued, and none was built.

| Option | Verdict |
| --- | --- |
| Leave the key out, and log nothing | After a restart with a clock that is behind, the key is back. A `SCAN` that omits a key says that it is gone, just as `GET` does |
| Have `SCAN` and `KEYS` list it | They would name a key past its deadline, which breaks P43 |
| Delete it in memory, and log that later | The version cannot commit, so it stalls the cut and is rolled back |
| Record a floor on the shard's clock in the coordinator's store, before answering | It should work, since reads still commit. It changes the store's format and the protocol, and every load, move, backup and rewind must honour the floor |

**Test.** `on_a_full_disk_keys_are_listed_though_one_has_expired` in `crates/cli/tests/gateway/ports.rs` is expected to fail.
