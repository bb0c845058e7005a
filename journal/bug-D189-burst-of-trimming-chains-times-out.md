# D189. A burst of chains that trim one key times out with no fault

An independent check found it. It is a regression of [A135](bug-A135-grown-key-makes-a-chains-step-too-much-work.md)'s fix, whose entry says that such chains run in turn, but not that they then fail.

- **Promise:** `INDOUBT` is what "a fault gives" a write (contract, Ports for stock clients; P38).
- **Trigger:** on three sound nodes with default settings, 2,000 players each send one trade at once. It ends in `XADD trades MAXLEN ~ 1000`, or in `LPUSH` and `LTRIM`.
- **How it shows:** 731 to 882 of them get `INDOUBT`, in 3 runs of 3. The whole cluster finishes about 400 such chains a second, with its files in memory. The earlier build answers all 2,000 in 0.2 s, and so does this one with no `MAXLEN`. Under 300 steady clients, 3,156 chains ran in 10 s, against 24,387 before.
- **Cause:** a trim needs `UNCHANGED`, and breaks it (crates/store/src/holds/access.rs:70). So each chain holds the key alone until it is released.
- **Proposed fix:** let trims and additions of a known number of elements share a key, and count those additions as a counter's drift is counted. Only a script or a `…STORE`, or an addition past the margin, then waits. `XADD` with `~` bounds its own work by its `LIMIT`, if that is so here as in Valkey.

**Fix.** Trims and additions share a key again. The additions are counted as a counter's drift is, and wait only once removing them could take nearly half of a step's margin of work.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
