# B62. A pipelined read or deletion got its neighbour's `OOM`

**How it showed.** On a worker past its memory limit, `GET k` or `DEL k` with an `EXPIRE` pipelined behind it got `OOM` on the session port, and the session was halted.
Each worked alone. That breaks P45.

**Cause.** Neighbours for one shard travel as one run, and the run's `OOM` went to its first command. That was right only while the command table's `may_grow` named every command that can be refused for memory.
Since [E55](bug-E55-deadlines-and-names-pass-the-limit.md), `EXPIRE`, `RENAME` and `SMOVE` can be refused too, depending on the data.

**Options.** Marking those three in the table would refuse them when they add nothing, and no table can say what a script will do. So a run that is refused for memory is sent again command by command,
as one that is too much work already was, and as the fast and durable ports already did.

`may_grow` looked as if it could then leave the gateway. It stays, because a full disk makes a growing write wait and does not refuse it, and a read in its run would wait too.

**Tests.** `a_command_never_gets_the_oom_of_its_neighbour`, in the gateway's `halt.rs`, failed before the fix. It tries all three ports.
The simulator's checker accepts `OOM` for any command under a memory limit, so no bug is planted for this.

**Changed test.** In `halt.rs`, the fault that gives `OOM` refused one request. It now also checks that the run's first command comes again alone, and refuses that. The replies that the two tests which use it expect are the same.

**Cost.** A refused run takes one more round trip for each command up to the one that is refused.
