# E17. A worker that spins was killed after three seconds, where the contract says half a second

**How it showed.** By reading, and then on a real worker whose event loop a debugger sent into an endless jump. It was killed after 3.1 s of processor time, and every commit waited for that.

**Cause.** The supervisor [could not tell](101-what-counts-as-stuck.md) a loop that spins from a long command, so it allowed every turn 3 s.

**Fix.** The worker adds up the work that a turn is about to do (`dpr/long_turn.rs`). At 20 ms' worth it tells its supervisor, through the watchdog's counter, and that turn keeps its 3 s.
Any other turn is stuck after half a second of its own code, which is 25 times what it said it would do. The same real worker is now killed after 0.6 to 0.7 s of processor time, with no rollback.

What counts as work: whatever a command is charged, received bytes, seals, commits, walks over the shards, and any large allocation, which covers every table or buffer that grows. A rollback and a new layout are always long.

A needless kill is worse than this bug, so every doubt favours the worker. Only processor time counts, and so a starved worker is safe. Time in the kernel does not count, since that is where it waits for memory.
Nor does more than 100 ms between two checks, since a pause of a virtual machine may pass for processor time.

Over the longest commands, 60 MB values, 9,000 shards and the cases of D3, D5, D6 and D7, no turn that went unannounced used as much as 40 ms.

**Tests.** `a_loop_that_spins_is_stuck_as_soon_as_one_that_is_paused` and the two after it in `crates/server/src/watchdog.rs`, and `crates/server/src/worker/tests/long_turns.rs`.

**Cost.** An addition to a thread's counter for each read from a socket, walk over the shards and seal. None for a short request. A loop that spins just after long work, or mostly in the kernel, still gets up to 3 s.
New code that can take long must say so, or allocate as it goes.

**An independent attempt to break it.** By running a build that logged the processor time of each turn. It found three kinds of long work that were not announced:
[TLS handshakes](bug-E31-tls-handshakes-kill-a-worker.md), which got a sound worker killed again and again, [expiry on thousands of shards](bug-E32-expiry-on-thousands-of-shards.md), and [closing thousands of links](bug-E35-closing-many-links.md). All are fixed.
No other unannounced turn reached 50 ms, at load averages of up to 400 on 32 cores, with 4 shards or 1,024: 100,000 token sessions, short expiries, snapshots, an adoption and a load, a backup, a restore,
the deletion of sets of two million members, seven million receipts that expired, and an adoption and a rollback with some 200 MB uncommitted on each shard. The rewritten watchdog test is stricter than the old one: half a second, where that allowed one.
