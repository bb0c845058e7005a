# A chain's holds are logged

**The problem.** [Holds](370-checking-a-chain-first.md) ended with any fault, so a rival could take what a half-run chain needed ([A114](bug-A114-drain-leaves-chains-in-part.md)).
[The model](../models/chain_checks.py) had excused that. With the excuse taken out, it finds the bug with one write and one move or rollback.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| A shard that has lost its holds takes no write until every home has checked its chains again | Any dead shard then stops all the others |
| The same, but only new chains wait | A plain `DEL` still spoils a chain |
| Log the hold and its release | A rollback can keep a release and lose the steps before it, unless the release depends on them. It would then have to wait for mirrors, and be admitted as an operation |
| Log the hold, and ask the home whether it is still needed | Chosen |

A hold is stored as one more receipt of its chain. So it is mirrored, undone, put in snapshots and dropped at the home's floor by code that was there, and no format changes.
The first step already depended on every check, so any cut with a step has every hold.

That replaced the life of 5 s, the tie to a link, and the wait before a move. Entry 370 had turned logged holds down, since a dead home would lock keys on sound shards.
It does, but only against writes that could fail a step, and only for its chains of about the last 100 ms. That is a wait, and the alternative destroys gold.

**What a restored hold needs.**

- Its chain may be over, or a rollback may have taken its record, and then no floor ever passes it. So the shard asks the home, and logs the removal.
- Its chain may have given it up, so two restored holds can conflict. A chain that has not begun is checked again, and yields. One that has begun keeps its hold.
- A late check must not replace it. So it is logged with its round, which now includes the world-line.

**The model's second find.** With three debits, a rival can spoil the second one's key once the chain has closed. A rollback can then keep that write and lose the third debit, which may now fail, and the pay-back fails too.
So such a debit stays held until the closing is committed. The home needs no such rule, since its later writes depend on the closing.

**What is left.** No hold stops a deadline. Memory that was reserved is not restored, so the steps of a begun chain may pass the limit. A counter's drift is counted anew after a load.
