# 41. Loading a large leaderboard: a short cut that did not pay

**Problem.** After `kill -9` under load an ordinary worker's shards answer within 1.1 s. On the worker with the largest
board the last shard took 2.9 s, and the target is 2 (`python3 scripts/performance kill` at `6c33044`, on a noisy host).

**Guess.** That shard's log holds millions of moves in a tree of 1.6M members, and only each member's last one matters.

**Tried** (`df6429b`). A loader held a large set's scores back, kept the last for each member, sorted them, and put them in
once each and in order. A property test showed that it loaded the same data. Measured on a busy 32-core Xeon VM with
`cargo run --release -p tidemark-store --example tidewater recover-big`, a snapshot and two million moves:

| Seconds, in alternating pairs | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Each effect in turn | 3.25 | 2.34 | 2.36 | 3.03 | 2.57 | 2.51 |
| Held back | 2.43 | 1.36 | 2.14 | 2.80 | 3.09 | 2.69 |

It won four pairs of six, by less than the spread. The largest entry in a profile of the whole example, at 28%, was the
kernel clearing fresh pages, and the held scores need 100 MB more of those.

**Choice.** Taken out again: 120 lines on the path that recovers data need a clearer gain. An idle machine might show one.

**Only argued.** A load reads every file twice, once to verify and once to apply, a megabyte at a time and with no
read-ahead. And compaction weighs a log by its bytes, though a score's dozen bytes take longer to replay than a state's 160.
Either would be the next thing to try. (Journal 45 tried the first.)
[Journal 58](58-loading-in-a-pile.md) did the second, and found a better short cut.
