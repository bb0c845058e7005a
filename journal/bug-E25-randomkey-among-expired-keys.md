# E25. `RANDOMKEY` was too much work while many keys expired

**How it showed.** It got `ERR too much work` while 1.5 million keys expired on a shard. A test with a hundredth of the keys and of the bound shows the same.

**Cause.** It deleted each expired key that it drew, and paid for each. The refusal then undid those deletions, so a retry got no further.

**Fix.** It passes over expired keys, and if some draws find no live key it walks the table, at a twentieth of the price for each key. Naming a live key says nothing about the others, so they need not be deleted.
A nil does say that they are gone, which must stay true under a clock that is behind. So then the shard is cleared, in one logged effect.

**Test.** `a_random_key_is_found_among_more_expired_ones_than_one_command_could_delete` in `store/src/tests/limits.rs`.

**Cost.** None. The walk is still held to the bound on work, which a shard reaches at some four million keys, and only if all but a few have expired and are not yet deleted.

**An independent attempt to break it.** By running, it found nothing. `RANDOMKEY` was sent to all three ports while 100,000 keys expired and live ones were written, with the worker killed in both modes, and on a full disk.
Every confirmed key was there after a restart, and no reply named an expired key or was nil once a live one was confirmed. On a full disk, a shard that has only expired keys cannot log its clearing, and the reply is `TRYAGAIN`, as for any read that must delete a key.
`a_random_key_costs_no_live_key_wherever_the_clock_jumps` in `store/src/tests/recovery.rs` was added, and checks undo and replay too. Snapshots and transactions take the same effect as for `FLUSHALL`, which their tests cover.
