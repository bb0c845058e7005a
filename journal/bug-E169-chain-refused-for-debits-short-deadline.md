# E169. A chain is refused because its debit's key has under a second left

**Fixed.** The independent check of the chains' fixes found it on real processes.

**How it shows.** After `SET quota 5 PX 990`, the chain `DEBIT quota 1; LPOP loot` is refused if both keys share a shard, and runs if they do not. The fix of A100 brought this.

Promise: clients.md, which refuses such a chain only if the `LPOP` would fail.

**Cause.** `Rehearsal::of` runs all of a shard's steps again as of a second later, and counts a debit's failure there, although that would only be paid back.

**Fix.** The second run ignores a condition's failure. It costs nothing.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
