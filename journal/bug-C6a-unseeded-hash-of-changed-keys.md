# C6a. Crafted key names freeze a worker at a durable read

**How it showed.** One `MSET` of names that were made to collide, and then any read on the durable port, held the worker until the cluster rolled back.

**Cause.** The index of the keys that a version changed used XXH3 with no seed, which anyone can invert.

**Fix.** Each index draws a random seed. No reply depends on it.

**Test.** `nobody_can_foresee_which_names_collide` in `store/src/changed_keys.rs`.

**Cost.** A few nanoseconds for each version that a durable read asks about.

**An independent attempt to break it.** It looked for other hashes that have no secret seed. Receipts have one, but only a peer names a session, and a client's id is hashed first.
