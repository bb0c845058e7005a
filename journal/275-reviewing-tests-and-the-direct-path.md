# 275. A review of the new tests and of the direct path

Two things prompted it. One test that fails by chance makes the whole suite useless. And [B72](bug-B72-token-escapes-its-users-rights.md) showed that the workers' direct path had skipped a check. The reviewer wrote none of this code.

## Tests on real processes

The new tests were read for races, ports and tools, and then repeated on 32 cores under a load average of 55 to 185. Some runs were confined to a few cores. None failed.

| Tests | Runs | Of those, confined |
| --- | --- | --- |
| The gateway's cluster ports, users and activity | 44 | 24, up to 15 clusters on 3 cores |
| Three of those that ask for slots as soon as the cluster is ready | over 120 more | all, up to 24 clusters on 1 core |
| Mirrors | 51 | 30, 6 at once on 1 core |
| The web page; lost shards; upgrades | 44; 45; 45 | 24 each |
| Import; etcd's advice; zones added and D96 | 21; 24; 32 | all |
| The bench's cluster clients; the fault runner with mirrors and stock clients | 30; 18 | 20; all |
| Stock cluster clients | 21 | none |
| The scenarios of routing, in Python and TypeScript | 12 and 20 | none |

Two suspicions could not be shown, so those tests are unchanged. `ready` does not wait for each gateway's view to name every worker, and several tests ask for the slots at once. And the test of mirrors kills a worker under a client that tolerates no error, with the usual timeout of 3 s.

The ports do not collide. The Rust tests take 16100 to 30949 in 90 places, and the old formats 15300 to 16014. The Python tests take 31600 to 32579 in 20 places. Each place includes both shifted ranges, and all lie below the kernel's 32768. With far more than 32 test threads, the Rust tests would wait for places.

## The direct path

This was by reading only. The direct path gives no error itself: it declines, and the usual path then takes the command. No gap was found.

| The usual path checks | The direct path |
| --- | --- |
| The password | `may_go_direct` declines a stranger |
| Rights, and changes to users | `check_rights` on the carried command, which declines scripts. No round runs until a change has been taken up |
| Sizes of commands and replies | `parse_short`; a reply past 16 KiB is refused by the shard and undone |
| The database | A cluster port refuses `SELECT`, and a token of another database is declined |
| Transactions, refused setups, subscribers, a blocked command | Each declines the connection. `WATCH` is judged by the shard, at `EXEC` |
| Commands that the gateway handles, such as blocking ones, `PUBLISH` and `EVAL` | `IS_PASSED_ON` |
| A command that is overdue or may have been resent; input that was shed | `gather_direct` judges the oldest command |
| Order behind earlier commands and redirections | The connection is idle, the lane clear and the shard never redirected. The worker stops at the first refusal |
| A token's signature, age and history | `Token::decode` and `is_ready` |
| A token's loss, exposure and wait for its mirror | `may_go_on`. Halts belong to the session port, which workers do not serve |
| Durability | Without a token, only the fast port goes direct. Each write is noted for later waits |
| Room for replies | `has_usual_room` and the backlog, in each round |
| Stopping | `may_go_direct`, and the worker's `is_open_for_work` |
| A restore, and a key of another shard | `gather_simple`, which both paths use |
| The lease, world-line, memory, disk, backpressure and receipts; promises to waiters | `Requests::answer`, which both paths use. The clock is read after the input |
| Work in one turn | Shared by the rounds since [E96](bug-E96-direct-rounds-renew-the-budget.md) |

The first rows are two lists that must be kept alike by hand. A new state of a connection needs a line in `may_go_direct`.
