# `WATCH` is a write that the shard remembers

**The problem.** `EXEC` must fail if a watched key has changed, even back to the same value, and also if a rollback or a restart has touched it. Entries have no room for a version ([81](81-a-read-that-need-not-wait.md)).

**Options.** Argued, not measured.

| Option | Trouble |
| --- | --- |
| `WATCH` returns a digest of the value, and `EXEC` compares it | Misses a change that is changed back, and reads the whole of a large value twice |
| `WATCH` notes the version, and `EXEC` looks in the undo | The undo is dropped at each commit |
| The shard numbers each watch, and `WATCH` returns the number | The gateway must intercept that reply on every path, and cannot send a pipelined `EXEC` until it has |
| The gateway draws an id, and the shard keeps it until the key changes | Chosen |

An undo applies effects like anything else, so a rollback ends exactly the watches on keys that it touches. A shard that is loaded again has none, so every doubt fails the transaction.

**A trap.** As a read, `WATCH` could arrive twice: once more, late, by a link that had broken. That would renew a watch which a change had ended, and the transaction would wrongly run. So it is a write, with a receipt.
The price is one more commit for each transaction on the durable port.

`UNWATCH` and a closed connection send nothing. The shard bounds its watches by number and by age instead, and one that it drops can only fail a transaction.
