# E40. In an outage, a very long pipeline is refused before its timeout

**Open.** It came with the fix for [B5b](bug-B5b-outage-stops-reading.md), and was listed as a limit that no fix can remove. A review of the journal numbered it, since it breaks P38 and that argument has a gap.

**How it shows.** Once a command has timed out, and its connection has 64 MiB of commands waiting, the oldest of those get `TRYAGAIN` at once. Some arrived only a moment before, and some are for shards that are well. None of them runs.
While a thread holds 128 MiB of such commands, 64 KiB is enough.

**What the argument shows.** Memory is bounded, so the gateway must drop those commands or stop reading. If it stops, a stock client's write times out and the client sends them again, which was B5b. So they cannot all be kept for their whole timeout.

**What it does not show.** The gateway could drop a command and hold back its error until the timeout, or drop only commands whose time is up. Three such builds were tried, and at first none was kept.

The figures are from the gateway's test rig, with a timeout of 3 s, `SET`s of 30 kB and one shard out. A *crowded* thread holds over 128 MiB of other connections' input. There the client writes 12 MB a second, and the outage ends at 6 s.

| Build | The gateway's other tests | B5's four scripts | What it did |
| --- | --- | --- | --- |
| As it is | Pass | Hold | Crowded: 240 of 823 refusals are early. None comes after the outage, and a write blocks for up to 1.6 s |
| Hold each error until its command's timeout | Pass | Hold | None is early. Crowded: 2,043 are refused, of which **1,217 were sent after the outage had ended**, and refusals go on for 6 s past it. A write blocks for up to 3 s |
| Drop only what is overdue | B5b's fails: **a write times out** | Not run | A crowded thread reads 64 KiB in each timeout, which is B5b again |
| The same, unless the thread is crowded | Pass | Hold | Crowded: as it is, so the bug stays. Otherwise none is early, and fewer are refused. But a pipeline of 210 MB takes 7 s to write, where it took 5 s |

Replies keep their order, so a held error stalls the commands behind it, and more of those are dropped in turn. A thread that was not crowded did that too: with a pipeline of 360 MB and an outage that ended at 5 s,
it refused 9,405 commands, where it had refused 2,796. That build keeps the promise's words by failing commands that a sound cluster would have run.

The last build narrows the bug, but the time to write a pipeline in an outage then grows with its size. A client that has one timeout for the whole write could then give up and send it all again, which is worse than an early `TRYAGAIN`. That was argued, and not run with such a client.

**Narrowed.** The gateway knows those clients by name: redis-py, valkey-py and go-redis. So the last build is now in, for all others. Their reading waits until the oldest command is due, so they write 64 MiB in each timeout.
Those three are still refused early, and so is everyone in a crowded thread. There the choice is between an early refusal, and a write that runs twice or refusals that outlast the outage.

**Tests.** In `crates/gateway/tests/gateway/intake.rs`, `in_an_outage_no_command_of_a_long_pipeline_is_refused_before_its_timeout` now passes. `nor_is_one_of_a_library_that_times_its_whole_write` is expected to fail.

**What to do.** Send the refused commands again. They have not run.
