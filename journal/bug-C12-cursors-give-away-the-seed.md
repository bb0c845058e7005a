# C12. A scan's cursors give away the hash seed

**How it showed.** A review followed up the doubt in [C6b](bug-C6b-clients-are-told-the-hash-seed.md). A cursor shows 16 bits of a chosen name's hash, and about 11 more in a table of a million.
XXH3 of eight bytes runs backwards from the hash to the seed, so guessing the other 37 bits finds it. By estimate that takes minutes. The inversion was built, and the search was not run.

**Cause.** XXH3 mixes the seed in once, before steps that anyone can undo.

**Fix.** The hash is then multiplied by a factor that the seed decides, and the product's halves are folded together. Undoing that takes the seed. This is still no cryptographic hash, and we know of no better attack than trying every seed.

**Not chosen.** SipHash, which would cost several times as much at every lookup.

**Test.** `a_names_hash_cannot_be_run_backwards_to_the_seed` in `crates/store/src/data/table.rs`, which failed before the fix.

**Cost.** One multiplication for each hash. It was not measured by itself. Nothing that is stored depends on the hash.

**An independent attempt to break it.** By reading, every table takes its hash from this one function, no file holds one, and the seed of a shard is as stable as before. The tests of scans, snapshots and old formats were run again.
