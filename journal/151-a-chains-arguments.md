# A chain's arguments are checked by running them

**The problem.** `INCRBY gold 28.5` must refuse a chain before its debit runs. But commands read their arguments as they go, and there are over a hundred writes.

| Option | Trouble |
| --- | --- |
| A second parser for each command | It would drift from the first, and each new command would need one |
| Split every command into a parse and a run | Rewrites the store, and its hot path |
| Run the command on an empty scratch store, and undo it | Chosen. Debits and increments, which are most of a trade, skip it |

Some commands look at their key first, and stop if it is absent. So one that wrote nothing is tried again on a sample of each type. Any error that starts with `ERR` is then about
the arguments, but for eight that are listed in [`store/chain.rs`](../crates/store/src/chain.rs).

That list is the weak point, so a test holds it to 100,000 random commands on random data. Nothing refused may ever change anything, and nothing accepted may fail but for a known reason.
It found four commands that read their arguments only after they have found a member or a group, and the samples now have those.

Scripts are refused. Whether one is wrong cannot be known before it runs, it could hold a debit, and `EVALSHA` could find its script gone half-way through a chain.

**Memory** is the other reason to refuse, and must also be known at the start. A debit grows nothing, so the first shard's own state says nothing. Workers report when they fill, and the
leader tells the others at once, with no write to its store. A list that is stale lets a few chains past the limit, which is better than refusing a credit. At first a full shard
refused every chain, even one of deletions. Now only a command that may grow counts.
