# A shard returns a pop that its gateway never claims

A durable blocking pop waits in its gateway for a commit. A633, A634 and A635 each lost the job in that wait, since only the gateway could push it back. A job must also never reach two consumers, so whoever returns it must know that no reply has left.

All but the chosen design were argued, and not built.

| Design | A gateway that dies at a random moment loses | Cost |
| --- | --- | --- |
| 0.4.0 | Every pop that awaits its commit | |
| The shard returns a pop if its link closes before the commit | Few. But a gateway whose link only broke hears of the commit elsewhere and replies, so the job is given twice | None |
| The gateway claims the pop, and replies once the claim is committed | Every pop whose claim awaits its commit, so as many as before. It only passes scenes in which the stall comes first | Two commits for each pop |
| The same, with claims only in the owner's memory | Those within a round trip of their reply. But a cluster client's gateway dies with that memory | A round trip |
| **The push and the claim are logged, and the reply leaves once the claim is answered** | Those within a round trip of their reply | A round trip, and the elements once more in the log |

**The rule.** A reply leaves only if its claim finds the pop's record. The shard deletes that record when it runs the push. So it may do so at any moment, and no clock decides anything: it waits two seconds from the commit only so that a live gateway wins.

**A claim can be lost,** since it is answered from memory. So a shard returns only pops of world-lines since which it has lost nothing. That covers a dead gateway, a killed worker with its own gateway, a move, and another machine's loss that undoes nothing here. It leaves [A880](bug-A880-a-job-is-lost-with-its-gateway-and-its-shard.md).

Two wrong first thoughts:

- To answer a claim by whether the loan still stands. A `DEL` that finds the key empty ends the loan, so a present consumer would have lost its job. The record is apart from the loan, and outlasts a flush.
- To forget a pop whose claim has lost. A rollback can undo the shard's push, and the shard then dare not run it again. So the gateway sends its own push too, which does nothing if the first stands.

The simulator's consumers use `BLMOVE`, so it does not reach this.
