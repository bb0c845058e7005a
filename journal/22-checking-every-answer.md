# Checking every answer, at millions a second

**Problem.** The load generator must check each answer, stay exact through rollbacks, and audit 12 million players, on a
budget of a few hundred nanoseconds an operation. Half of the keys have many writers, on different threads or machines.

The options here were argued, not raced. What was tested is that each check can fail: `crates/bench/src/tests/lies.rs`
runs the whole generator against clusters that each break one rule, and the report must name that rule.

**Keys with many writers.**

1. *Record the history and check it afterwards.* Strictest, but ten minutes at 6M/s is 3.6 billion operations.
   `tidemark chaos` does this at a rate that it can afford.
2. *Bounds from constants alone,* such as "between zero and all the gold". No sharing, and nearly no check.
3. *Bounds from what has been sent.* Chosen. A player is one cache line, which its own thread writes before it sends: gold
   spent, writes made. Others only read it. The one shared write is an atomic add to the payee's line, once a trade. I had
   meant to have none, but without it a balance has no useful upper bound. With it, the bounds meet for a quiet player.

**The audit of gold.** A conserved total does not show a coin with the wrong player. Counting credits for each payee takes
a 48 MB table on each thread, to be shipped between machines. Instead each player has a random odd weight, and a thread keeps
one wrapping sum of amount times weight. The audit subtracts what it finds. That checks every balance, can be undone, and
merges by addition. It cannot name the player. Queues are audited in the same way.

**States.** A value is generated from its key, author and serial number, and begins with the last two. Any reader can
regenerate it, so nothing is stored. Cutting values from a shared pool would be cheaper, but they would compress.

**Rollbacks.** A session learns of a loss only when it is next used, which may be seconds later. Undo records kept in each
session would add cache lines to every action. So each thread keeps one sequential journal, trims it as the cut moves,
and sets aside what a recovery cut leaves out. This also gives a second opinion on what each session is later told.

**Wrong guess.** The first rollback test passed through 11 rollbacks without once finishing a trade, because a cut seldom
falls inside one. Its assertion on that count showed it. It now rolls back seven times as often.
