# A chain is checked before its first step

**The problem.** A chain took its debit before it knew that the rest could run (A100, A101). With no fault, that destroyed gold.

**Options.** Only the last was built. [A model](../models/chain_checks.py) came first, with rollbacks, moves, a lost shard and a rival who writes at any point.

| Option | Trouble |
| --- | --- |
| Pay back when the first credit fails | Free, and kept as a last resort. But a second credit can fail too, and a first cannot be undone |
| Check first, and hold nothing | A rival's one write leaves the chain in part, as the model shows |
| Lock every key from the check to the end | Every trade with a guild's bank would wait for the one before |
| Try the held steps again after each rival write | Exact, but a key with n open chains costs n trials a write, and their order is not known |
| Log the holds, as two-phase commit does | It closes the last race. But a dead or lost home would lock keys on sound shards |
| Hold only what a step needs of its key, in memory | Chosen |

**How it works.** Each shard runs its steps and takes them back, so the check cannot differ from the commands. That also measures their memory, which replaced the workers' reports of free room and three guesses of size.
A table says which property each common write needs, such as "is a list", and which it may break. Any other command needs its keys unchanged. A counter stays safe until the additions since it was first held reach 2^62.

A chain that meets a conflict gives up all that it holds, so there is no deadlock. Whoever was turned away is next at that key, oldest first, so nobody starves.
Balances are not reserved: a rival may spend one, and the chain is then paid back, as before. No hold stops a deadline, so steps that need a key to exist are also tried as of one second later.

**What the model requires.** Each of these was left out in turn, and a chain then stood in part, or made gold.

- The first step depends on what the checks read. Otherwise a rollback keeps the debit, and takes back the `DEL` that let the credit pass.
- A debit's hold lasts until the chain is over, for its pay-back.
- A chain that is driven again heeds later receipts, of steps and of pay-backs (B98).

**A choice.** When a step fails after a credit has run, the rest still runs. Stopping there would lose more, and leave more to repair. That also finishes the chains that 0.2.0 left open, whose records and receipts are unchanged.

**What is left.** Holds end with a rollback, a move, a broken link, or after 5 s. If a rival then spoils a key before the chain is checked again, and a credit has run or the key is a debit's, the chain stands in part.
So it does if a key that a later credit needs expires during such a delay, or if `SPOP` draws a reply of over 1 MiB after drawing a shorter one in the check. The reply says so.

**The cost,** counted and not timed.

| | Before | Now |
| --- | --- | --- |
| Round trips, with n steps on other workers | n | n + 1, since the checks go at once. A trade has 2 for 1 |
| The same, with all steps on one worker | 0 | 0 |
| The same, if a later shard's condition fails | Those up to it, and the pay-backs' | 1 |
| Times that each command runs | 1 | 2, with one undo |

Each other shard also gets a release, which nothing waits for. With mirrors, a check waits until what it read is mirrored. Trades on busy keys do not wait for each other, but chains that need one key to themselves run in turn.
The rates of chains in [the performance page](../docs/performance.md) are those of 0.2.0.

One case gives a rough worst figure, on a development build and a busy machine. Its 48 traders share a list that a rival spoils 30 times a second, and a third of them need two of three keys to themselves.
In 6 s, 0.2.0 answered 31,600 chains and left 7,449 in part. This design answered 10,000, and left none.
