# D194. A chain's `PUBLISH`es, with no limit on work, get their worker killed again and again

An independent check found it on 8a31f413. The fix for [A146](bug-A146-push-moves-long-members-into-a-chains-trim.md) brought it in, and the bound of [A152](bug-A152-new-pattern-fails-a-chains-publish.md) does not prevent it.

- **Promise:** P48. "Nothing that a client sends costs a rollback or harms another client". Also P20.
- **Trigger:** a chain publishes 50 times or more to a channel of 8 KiB. Once it has begun, another client subscribes to two patterns of 4 kB. Then the worker of the chain's home crashes once.
- **How it shows:** the channel's worker is killed as hung, twice. With a subscriber that connects again it was killed 4 times in one run. In another it was killed 13 times in 50 s, and the chain had still not ended. With 3,000 patterns of different prefixes and no crash, one step took over 2 s, and one run of two lost its worker.
- **Repeated:** 6 of 6. It holds with short patterns, and on the build before that fix.
- **Cause:** a later check rehearses all of a shard's steps in one turn, with no limit (crates/worker/src/shard/checks.rs:103). `MAX_CHANNEL_BYTES` bounds only one step. It also overlooks that each of a channel's 8,192 prefixes has its own `FREE_WEIGHT` (crates/store/src/subscriptions/patterns.rs:14).
- **Proposed fix:** give the later check its limit back, and do not let that limit fail a chain that has begun. Bound the sum of a chain's channels, at about 1 KiB. Neither was tried.

**Fix.** As proposed, but the bound of 1 KiB is on each channel, since each step has its own turn.

**Test.** `D194_a_chains_publishes_hang_their_worker.py` in `tests/bugs/cases`. It uses the longest name that a chain may.

**Cost.** A later check that meets the limit rehearses no more steps, and relies on the hold.
