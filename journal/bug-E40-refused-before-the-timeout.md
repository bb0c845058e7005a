# E40. In an outage, a very long pipeline is refused before its timeout

**Open.** It came with the fix for [B5b](bug-B5b-outage-stops-reading.md), and was listed as a limit that no fix can remove. A review of the journal numbered it, since it breaks P38 and that argument has a gap.

**How it shows.** Once a command has timed out, and its connection has 64 MiB of commands waiting, the oldest of those get `TRYAGAIN` at once. Some arrived only a moment before, and some are for shards that are well. None of them runs.
While a thread holds 128 MiB of such commands, 64 KiB is enough.

**What the argument shows.** Memory is bounded, so the gateway must drop those commands or stop reading. If it stops, a stock client's write times out and the client sends them again, which was B5b. So they cannot all be kept for their whole timeout.

**What it does not show.** The gateway could drop a command and hold back its error until the timeout, which would keep the words of the promise. That was argued, and not built. The command would still not have been tried.
Replies keep their order, so every command behind it would wait for up to one more timeout, even if the outage had ended. More of those would then be dropped in turn.

**Test.** `in_an_outage_no_command_of_a_long_pipeline_is_refused_before_its_timeout`, in `crates/server/tests/gateway/intake.rs`, is expected to fail.
