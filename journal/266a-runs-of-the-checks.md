# 266a. The runs of the checks, up to b3ba1c0e

These were `docs/promises.md` and the second half of `docs/guarantees.md` at b3ba1c0e, and are kept as they were written. [Journal 266](266-the-manual.md) says why they moved.

## Every promise, and whether it held

This lists every promise that can be checked from outside. It was drawn from Tidemark's requirements and its documents at commit 253b789, without reading the code.
Each is given at full strength, so it counts as broken even where a document admits an exception. [The contract](../docs/contract.md) has the exact words,
[guarantees.md](266a-runs-of-the-checks.md) what they assume, and [the journal](README.md#bugs) each bug by its number.

"Held" means only that the checks named beside it found no violation. Faults are random, so that is evidence and not proof. There are three checks, and [the runs](#the-runs) are listed below.

- **Load.** Clusters of three to five machines run `tidemark node`, each machine with its own network and disk, while processes are killed and paused, links are cut, power is lost, and disks
  stall or come back old or empty. Clients record all that they send and get back, and the record is then judged.
  At 7c9aac5, 19 shapes met 401 faults and 141 rollbacks. 3,886,438 recorded operations were kept, and the widest loss spanned 899 ms. It last ran at e807cd4.
- **Cases.** Each bug of 253b789 that could be reproduced on real processes has scripts that show it. A promise with only this check was tried in just the ways that once broke it.
  At 7c9aac5, 109 of 115 held as they were, and that of E3 failed. [The notes](#notes) explain the others. P49, P70 and P72 have cases of their own.
- **Rules.** The project's own [outside check](../outside), with its shapes. Its rules and shapes last ran at 7c9aac5.

The first two are not in this repository. All ran on release builds, on one 32-core machine whose load average was between 30 and 900.
The column "Now" gives those verdicts, and every bug that is known to be open. Independent checks also attack each fix on real processes, and [they still find bugs](113-independent-checks.md).

### The purpose

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P1 | An operation that was reported as committed survives every later crash and recovery. | Broken: A1, A3 to A8, A14 | Held (load, cases, rules) |
| P2 | After a recovery, a session's surviving operations are an exact prefix of those that it issued, each applied once. | Broken: A1, B3, B42 | **Broken** by [a limit](../docs/contract.md#limits-that-no-fix-can-remove), B45. Otherwise held (load, cases) |
| P3 | If an operation survives, so does every operation whose effect it observed, on any shard. | Broken: A1 | Held (load, cases) |
| P4 | After a rollback, each affected session is told exactly which operations were lost. | Broken: A1, B3, B8, B9 | Held (load, cases, rules) |
| P5 | Every gateway refuses such a session until it acknowledges the rollback. | Broken: A1 | Held (load, cases) |
| P6 | A commit point never moves backward, for a session at any gateway or for a shard in `status`. | Broken: A1 | Held (load, cases) |
| P7 | A crash costs a player the last second of actions at most. | Broken: B7 | Held (load, cases) |
| P8 | There is never a gap. If a trade's credit survives, so does its debit. | Broken: A1, A11, B2, B4 | Held (load, cases, rules) |
| P9 | No shard waits for a disk before it answers. | Held | Held (load) |
| P10 | 128 shards serve about 6 million operations a second for 3 million sessions, with replies in microseconds. | Not checked | Not checked |
| P11 | With 128 shards and a checkpoint every 50 ms, the commit point keeps up. | Held | Held (load) |
| P12 | A shard whose checkpoints stall for 3 s does not hold back the commits of all shards. | Broken with one copy: E3 | **Broken** with one copy: E3 (load, cases). Held with two (load) |
| P13 | Memory for uncommitted versions does not keep growing in such a stall. | Held | Held (load) |
| P14 | After a crash with 200,000 requests in flight, no stale session writes on top of the rolled-back state. | Broken: B3 | Held (load, cases) |
| P15 | A cluster runs on up to 1,000 small machines, with many shard processes on each. | Not checked | Not checked |

### Faults

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P16 | A node that is killed, paused, cut off or restarted may cost time, but never a right answer. | Broken: A1, A11, B1 | Held (load, cases, rules) |
| P17 | A node that comes back with an old or empty disk catches up before it votes or answers. | Broken: A1 to A3 | Held (load, cases, rules) |
| P18 | Data that was confirmed as saved is never lost, even if every machine loses power at once. | Broken: A1 to A8 | Held (load, cases, rules) |

### Sessions

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P19 | The surviving operations on each key are linearizable. | Broken: B1 | Held (load, cases) |
| P20 | Within 30 s of the last fault, with no operator, the cluster is `healthy` and every surviving operation commits. | Broken: A2, D2, D6, D10, D11, D13 | Held (load, cases) |
| P21 | There is no rollback without a fault. | Broken: D5 | **Broken** by the known D73. Otherwise held (load, cases) |
| P22 | Operations are numbered from 1. A read, a command's own error and a whole transaction each take one number, and `issued` is the client's own count. | Broken: A1 | Held (load, cases) |
| P23 | Only a session that lost something is told of a rollback, and only once. `ACK` may be repeated, and numbering goes on from `kept + 1`. | Held | Held (load) |
| P24 | A command that is sent again with `RETRY` takes effect once, however late another attempt arrives. A write gives its original reply, once it is committed. | Broken: D4 | Held (load, cases) |
| P25 | `RETRY` gets only a result, `ROLLBACK`, `INDOUBT` or `BADTOKEN`. A `DO` of a write never gets `TRYAGAIN`, and a plain read never gets `INDOUBT`. | Held | Held (load) |
| P26 | A `DO` that a stock client repeats takes effect once, and gives its original reply. | Broken: B3 | Held (load, cases) |
| P27 | A repeated `DO` that its session was told is lost stays lost. | Broken: B3 | Held (load, cases, rules) |
| P28 | A command that got `OOM` was not executed, and never will be. | Broken: B3 | **Broken** by [a limit](../docs/contract.md#limits-that-no-fix-can-remove), B44. Otherwise held (cases, rules) |
| P29 | A command that got `TRYAGAIN`, `HALTED`, `BADTOKEN` or `ROLLBACK` has no effect, and never will. | Broken: A1, B43 | **Broken** by [a limit](../docs/contract.md#limits-that-no-fix-can-remove), B44. Otherwise held (load, cases) |
| P30 | After `TRYAGAIN`, `INDOUBT` or `OOM`, a connection's session runs nothing more until `SESSION RESET`. | Held | Held (load) |
| P31 | A transaction on one slot survives whole or not at all. | Held | Held (load) |
| P32 | Any gateway serves a good token, on any port. Many tokens may share a connection, and replies keep their order. | Held | **Broken** by the known E57. Otherwise held (load) |
| P33 | A forged, damaged, foreign or expired token gets `BADTOKEN`, and runs nothing. | Not checked | Held (rules). A token ages [only while the cluster serves](../docs/contract.md#limits-that-no-fix-can-remove) |
| P34 | A live gateway answers a lone command within about `--op-timeout-ms`, whatever the cluster's state. | Broken: B5, D14 | Held (load, cases) |
| P35 | P1, P2, P3 and P19 hold whatever the clocks say. | Held | Held (load) |

### The fast and durable ports

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P36 | An answer on the durable port is final. All that the command wrote or saw is committed. | Broken: A1, B1 | Held (load, cases, rules) |
| P37 | A plain command takes effect once at most, and one connection's commands on one slot keep their order. | Held | Held (load) |
| P38 | No connection is closed or halted because of the cluster's state. `TRYAGAIN` and `INDOUBT` come only after `--op-timeout-ms`. | Broken: A12, B5 | **Broken** by the known E40. Otherwise held (load, cases) |
| P39 | `WAITAOF` and `SESSION WAIT` give 1 only if the connection's earlier writes survive, and `ROLLBACK` only if one did not. | Broken: A1, A9 | Held (load, cases) |
| P40 | `MSET`, `MGET` and `DEL` may span slots. They are atomic for each slot, and a write that ran in part gets `INDOUBT`. | Broken: A1 | Held (load, cases) |
| P41 | `KEYS` and `DBSIZE` cover every shard. On the session port, each shard's visit takes a number. | Held | Held (load) |
| P42 | A confirmed `FLUSHALL` has removed every earlier key for good, and removes no later one. | Held | Held (load) |

### Data

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P43 | A key lives until its deadline and no longer, through rollbacks and restarts. | Held | Held (load) |
| P44 | Large values, of up to 64 MiB, survive as small ones do. | Held, up to 12 MB | Held (load up to 12 MB, rules) |
| P45 | At the memory limit writes get `OOM`, a worker ends at most 2 MiB past it, deleting works, and nothing is evicted. | Broken: D3, D4, E55 | **Broken** by the known E14b. Otherwise held (load, cases, rules) |
| P46 | Counters, hashes, sets, sorted sets and lists are undone and recovered exactly. `DEBIT` never goes below zero. | Held | Held (load) |
| P47 | Native clients get no wrong answer under faults, and no gold is made or lost, as `tidemark bench` judges it. | Held | Held (load) |
| P48 | A command that is too much work changes nothing. Nothing that a client sends costs a rollback or harms another client. | Broken: B2, C6, C7, D7, E4 | **Broken** by the known E41. Otherwise held (cases) |
| P49 | Replies and error texts are those of Redis 7.0, in RESP2 and RESP3, unless a command's row says otherwise. | Broken: B6, B10 | Held (cases) |

### Operations

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P50 | With `on_crash = "recover"`, killing or pausing workers of a healthy cluster costs no rollback. | Broken: D5, E2 | Held (load, cases, rules). The known E37 makes it slow |
| P51 | Killing a gateway or a coordinator costs no rollback. | Held | Held (load) |
| P52 | A clean stop of a node, or of the whole cluster, loses nothing that was answered. | Broken: E1 | **Broken** by the known E54. Otherwise held (load, cases, rules) |
| P53 | Draining a node, and giving it shards again, costs no rollback. | Broken: D13, E4 | Held (load, cases) |
| P54 | A store that comes back old or missing is refused or repaired, and never loses work silently. | Broken: A1 | Held (cases, rules) |
| P55 | With one copy, a shard whose disk comes back empty or old stays out of service. It never starts empty or old. | Held | Held (load) |
| P56 | A node refuses another's disk, and changes nothing on it. A clone never talks to its original. | Broken: A4, A11 | Held (cases, rules) |
| P57 | With one copy a full disk serves reads, and writes resume by themselves. With two copies and a spare node it is replaced. | Broken: D1, D2, D13 | **Broken** by the known D59 and E59. Otherwise held (cases, rules) |
| P58 | Damaged files are found, and written again with no rollback. | Broken: A6, E5 | Held (cases, rules) |
| P59 | A backup is one committed cut. It has all that was committed before it began, and a prefix of each session. | Broken: A10 | Held (load, cases, rules) |
| P60 | `restore` is all or nothing, into a cluster of any shape. | Held for whole restores | Held (load, rules) |
| P61 | `rewind` says what it loses, and makes every token bad. | Broken: A13, E5 | Held (cases) |
| P62 | With two copies and etcd, any one machine can be lost or cut off, and every shard commits meanwhile. | Broken: D12 | **Broken** by the known D12e. Otherwise held (load, cases, rules) |
| P63 | Adding, removing, moving and replacing nodes and coordinators as the guide says loses nothing. Data from earlier releases opens. | Broken: A4, D10 | Held (cases, rules) |
| P64 | `/health`, `/live` and the metrics say what the guide says. One line of the log explains each rollback. | Broken: D12, E5 | Held (cases, rules) |

### Security

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P65 | Beyond loopback nothing is served without the password or the peer secret, and the password cannot pose as a peer. | Broken: C1 to C3, C5 | Held (cases, rules) |
| P66 | With TLS no packet holds a value or a secret. Secrets are in no argument or log, and only their owner can read the files. | Not checked | Held (rules) |
| P67 | Each of the gateway's limits gives its stated error, and costs other clients nothing. | Broken: C4 | **Broken** by the known E41. Otherwise held (cases, rules) |

### Client libraries

| No. | Promise | At 253b789 | Now |
| --- | --- | --- | --- |
| P68 | A command takes effect once at most, nothing follows a command in doubt, and "not run" is said only when it is known. | Broken: A5, B8, B9 | Held (cases) |
| P69 | A reply goes to the call that asked, and a rollback names what was sent. | Broken: B8, B9 | Held (cases) |
| P70 | Any bytes and any 64-bit integer come back unchanged. A forked child cannot use its parent's sessions. | Not checked | Held (cases) |
| P71 | The C library gives a status for any bad handle or null pointer, and anything may be freed in any order. | Broken: C8 | Held (cases) |
| P72 | The settings given for redis-py, ioredis and node-redis turn off resending and unseen reconnection. | Not checked | Held (cases) |

### The runs

No history of the load check in this table had a lost commit or a wrong answer. Every whole run of the load check broke P12 with one copy, and every run of the cases failed that of E3. The cases that [no longer fit](#notes) are left out.

| Commit | What ran | What else failed |
| --- | --- | --- |
| a4da6d5 | The load check, the cases, all 58 rules and five shapes | Nothing |
| 70b7443 | The 22 new rules, 12 upgrades, 20 upgrades that were interrupted or met a bad disk, and the cases of P49, P70 and P72 | P49, which found E26 |
| 5e0e2d7 | The load check, all 80 rules and four upgrades | A transaction of a million commands timed out |
| 8274604 | The cases, and nine shapes | Nothing |
| 479b8fe | The load check, six stricter shapes of it, the cases, all 80 rules, and every shape but `crowd` in each mode of `--on-crash` that it has | At a load average of 600 to 900: one case of D12 and the three rules on slow links, which found D38; the set-up of four cases; four other rules; and three of 34 runs of shapes |
| 430fc52 | The load check, the cases, 59 rules, `goods`, `forty-eight-workers`, 12 upgrades from 253b789 and three from 70b7443, and the cases of P49, P70 and P72 | D39; one rule; one upgrade; and `forty-eight-workers` |
| 08f66ee | The load check (378 faults, 126 rollbacks and 3,916,224 operations kept), the five cases of D12, and nine rules on slow links and whole machines | Nothing, but a case that was written for D39 showed it in three runs of seven |
| 7d9f33a | The load check, the cases, 92 rules with 12 upgrades from 253b789, the libraries' suites but Rust's, and 44 harsher runs with 1,865 faults | Nothing new. Two of the harsher runs failed, and their logs point to the harness |
| 53973bf | The load check and the cases | Nothing |
| 72493a2 | The load check (386 faults, 120 rollbacks and 3,514,828 operations kept), the cases, and 12 upgrades from 253b789 | Nothing |
| acc411f | The load check (353 faults, 121 rollbacks and 2.8 million operations kept), five more shapes, 118 commands compared with Redis through 318 faults, 86 cases and 56 rules | P45 and P57, which found D55, E55 and E58. On the busy machine `flood-tokens` did not reach the load that P14 needs, and the case of B7 stopped in its set-up |
| cc6ba09 | The load check (388 faults, 111 rollbacks and 4,129,287 operations kept), the cases, and 12 upgrades each from 253b789 and acc411f | P13 once in `stalled-disk`, where commits paused until about the thaw and memory levelled off at 14 MiB. It did not recur in 13 runs, and its cause was not shown |
| 539d363 | The load check (397 faults and 3.5 million operations), and an independent check's own shapes with 779 faults | Nothing |
| 7c9aac5 | The load check, the cases, 80 rules, 19 shapes and 14 of them with `--on-crash rollback`, and 12 upgrades each from 253b789 and 539d363 | One rule on slow disks, whose [harness was at fault](112-tests-that-were-replaced.md#a-slow-disk-with-no-queue). The case of D9 was unclear on the busy machine, and held alone |
| e807cd4 | The load check (388 faults, 132 rollbacks and 2,891,651 operations kept), 104 cases, and the cases of P70 and P72. An independent check's own 39 shapes, with 2,228 faults. `crowd` in both modes, and `forty-eight-workers` with `--on-crash rollback` | One of the independent check's shapes found A59, and one left a disk full, very likely through its harness. P72's cases found E69. `flood-tokens` reached the load that P14 needs only at a second try. Fifteen cases were started wrongly, and gave no verdict. At a load average of 200 to 500 `crowd` timed out four times before its first fault, and it passed twice with a higher priority |
| d91c6d8e | [The load check](212-promises-and-new-commands.md) on a dev build (437 faults, 128 rollbacks and 3,234,912 operations kept), and 12 cases | Nothing |

- **D39** was met once in five runs of its shape on these commits. With one copy, the machine that holds the store ran for 4 s on an old disk while it was the only witness. Once its own disk was back, the coordinator refused
  to lead, because the other nodes had "the record of another history". Nothing could be read afterwards, so that shape's history was not checked.
- **`forty-eight-workers` has not passed whole on the busy machine.** At 479b8fe its drain timed out, and it passed with a higher priority and its disks in memory. At 430fc52 it was not `healthy` within 30 s
  of a cut, and its coordinator logged nothing for 17 s of them. Starvation is likely, but was not shown. Two of three runs with only the faults around that one passed.
  In the third, `status` did not give the world-line that was expected, though the log has no rollback.
- **The other failures** were timeouts, and each of them has since passed at 430fc52. The exception is a rule on TLS, which timed out in both whole runs as its store took 0.7 to 1.9 s to write, and passed eight times of eight alone.
  The upgrade got `TRYAGAIN` for a read, and passed when it was run again. A pass at a second try does not show that the first failure was the machine's fault.
- **The new rules catch the old bugs.** 253b789 fails 19 of the 22. One of those, on the memory limit, also fails there because a token's `OOM` had another form.
- The checks of earlier commits found two bugs in the fixes, which are fixed in turn: A18, which lost confirmed writes, and D20.

### Notes

- A bug that is called *known* is in the README's [known issues](../README.md#known-issues), and has a test of its own. These checks meet only E3 of them.
- Four cases were adapted. That of A4 started two of three nodes, which the fix for A1 forbids. That of C3 sent a stamp from the future, which the fix for C7 refuses. That of B8b follows a recipe that its
  fix changed, and still fails with it. That of B7 needs two clocks that do not tick together, and holds as it is in some runs. That of D9 can be unclear on a busy machine. D14 has no case, since only the simulator showed it.
- The six stricter shapes held through 168 faults and 1,036,697 kept operations. They have libraries that name themselves. Four may lose the disk that holds the
  only store, one has two nodes and one copy, and one meets the memory limit with a rollback for each worker that dies.
- P14 counts as tested only with over 150,000 token requests in flight at the crash. The machine was too busy for that in four runs between 5e0e2d7 and 430fc52. At 08f66ee it held with 199,353.
- P49 was checked by sending the same random commands to Redis 7.0.15 and to all three ports. Of 271,488 replies, 31 differed. All but one are E26 or the exact sums that [the table of commands](../docs/commands.md) describes.
  In that one `DBSIZE` was lower, probably since Redis still counts a key whose deadline has passed.
- P70 was checked with 2,003 comparisons through each of seven libraries, and with 150 forks of a process whose threads were in calls. A Python child is then refused as busy or *unresolved*, and not as *ended*.
- P72 was checked with 332 trials behind a proxy that broke the link in a request, in a reply or while it was idle. At their defaults, all three clients failed that check.

## What the outside check required, and found

### The promises

All assume that a disk keeps what it has synced. (A coordinator's store that is missing, or older than anything that was
announced, is written again from the witnesses.) With two copies, a disk may come back empty, old or damaged if `status` was `healthy` since the last one did. Files
that are changed under a running node take about a second to show there.

| Promise | Also assumes | What the outside check requires |
| --- | --- | --- |
| 1. Committed is for ever | | Whatever `INFO`, `WAIT`, `RETRY` or `kept` called committed is there at the end, and after one more power cut |
| 2. Exact prefix | The rules for tokens, above | A session's surviving writes have no hole and no repeat, though replies are dropped and first attempts are delivered long after their retries. A transaction is whole or absent |
| 3. No orphan | | Every surviving reply, of a read or a write, agrees with the surviving writes. An overwrite returns the surviving value before it |
| 4. Told exactly | Clocks *run* at about the same rate, for leases. The session comes back within `--session-ttl` | `kept < issued`, and `issued` is the client's own count. Writes up to `kept` survive and none after. Other gateways refuse the session until `ACK`. No loss is told twice. No commit point falls, for a session or in `status` |
| 5. One second at most | Gateways' clocks agree to a tenth of `--max-loss-ms`, if a token moves between them | By the client's clock, with every disk frozen for longer than the bound before a kill |
| 6. Linearizable keys | | The order of each key's surviving operations agrees with real time |
| 7. An answer is final | Clocks run at about the same rate, since a read of an unchanged key rests on its shard's lease | Every write that the durable port answered is there at the end and in any later backup, and every read there agrees with the surviving writes. The [simulator and the fault runner](91-checking-the-fast-and-durable-ports.md) require it too, the latter through [redis-py pools and ioredis](90-stock-clients-in-the-fault-runner.md) |
| 8. Whole or not at all | No later step fails on the data. Each of its shards can take writes again | With `--chains`, the simulator and the fault runner require that each balance is just what the surviving chains make it, that an answered chain survives, and that a refused one left nothing |
| Progress | Every shard has a reachable copy, and the store works | `healthy` within 30 s of the last fault, with no operator, and every token session commits all that it kept. With two copies and etcd, every shard commits while a machine is cut off or destroyed |
| No rollback without a fault | A worker's process gets the CPU at least once a lease, and its event loop comes round at least once in 15 (9 s) | The world-line holds in calm spells, and across a killed gateway or coordinator, a clean stop, a drain, a migration and a new node |
| A process that dies loses nothing | `--on-crash recover`, a live supervisor, and copies that [can take the tail](../crates/worker/src/tail/mod.rs) | Workers are killed and paused, singly and all together. The world-line holds, and every answered operation survives, on all three ports. One paused for 1.5 s is replaced, and one that runs a transaction past the bound on work is not. The [simulator](100-a-worker-that-dies.md) kills workers at every step, and the fault runner kills, pauses and holds them under load. A rollback fails either |
| Losing a relay costs only time | The worker that it runs in may fail with it, and that may be a rollback | With one relay or all of them killed, paused or cut off, the log gives up on no worker but the harmed ones. With only their ports blocked, the world-line holds. When they answer but none reaches a coordinator, it holds and every shard commits within 5 s |
| A key lives until its deadline, and no longer | Its shard's clock is right | Sessions take locks that expire, under every fault. Each surviving attempt finds the last surviving holder before its deadline, and nobody after, to 5 ms |
| No gold is made or lost | Traders finish a trade when `kept` ends on its debit | Traders move gold between shards with `DEBIT` and `HDEBIT`. Each balance's surviving replies join up from zero to its final value, none is negative, and the total is what was minted. A backup has no more |
| Every type is undone and recovered exactly | | Surviving transactions on counters, hashes, sets, sorted sets and lists are replayed on a model. Every reply must match, and so must every key at the end, after a power cut, and in a backup |
| The fast and durable ports | | A plain command runs once, in its slot's order. It fails only after `--op-timeout-ms`, and its connection breaks only if its gateway was harmed. A wait gives 1 only if the writes before it survive, and `ROLLBACK` only if one did not |
| Many tokens on one connection, and a repeated `DO` | [Runs once](../docs/clients.md#a-repeated-do) | Sixteen sessions share a few connections to all three ports, and repeat a tenth of their `DO`s. They are held to promises 1 to 6 |
| An old store, a wrong disk or a clone loses nothing | | Under load, a store that lacks one commit or is deleted is written again, swapped disks are left byte for byte, and no write or token passes between a cluster and its clone |
| A clean stop loses nothing | | Three nodes are stopped under load in every order, and four to eight in random orders, up to 1.5 s apart, and every answered operation survives. In the simulator, three to eight are stopped in random orders, up to 7 s apart, with no rollback |
| `TRYAGAIN` never runs | | Neither it nor what was pipelined behind it is there at the end. The session gets `HALTED` until it is reset |
| A backup is one committed cut | | Taken under load while a worker is killed, and restored to another shape, it has all that was committed before it, a prefix of each session, and all that those prefixes saw |

The rest of the contract is checked a rule at a time, in [outside/letter.py](../outside/letter.py): numbering, replies in
RESP2 and RESP3, each error, forged and expired tokens, slots, `ready`, addresses and ports, `status`, signals, a silent
coordinator, missing files, bad input, and `bench`. [outside/guide.py](../outside/guide.py) does the same for the operations
guide: secrets, `/health` and `/live`, adding and removing a node, and `restore`. The other rules require that:

- **Expiry.** A rollback undoes `PERSIST`, a new deadline, and the expiry that it caused. A power cut keeps deadlines. A key that was seen
  to expire stays gone when the clock goes back an hour.
- **TLS.** No packet holds a value or a secret. A plain client, and a node or operator with another authority, get nowhere. Without TLS the
  peer secret is still never sent.
- **The scrub.** Bits flipped beneath the file system, on each disk in turn, are written again within 30 s with no rollback, and the
  data then survives a restart. With one copy and with two.
- **A disk that stays full** loses its copies to a spare node, and the cluster is `healthy` again with no rollback.
- **An interrupted `restore`** leaves the cluster closed, through a restart, and the next leaves only its own keys. If a worker dies under it,
  it is that or whole.
- **The gateway's limits** are each met from both sides, and going past one costs no other client anything. A value of 64 MiB survives its worker.
- **Machines that go.** A lost one costs one rollback, though it had 16 workers. A removed one leaves `status`, and its id stays drained.
  The leading coordinator is moved with no rollback.
- **An expired token debits nothing,** though the clock goes back and forth by far more than `--session-ttl`.
- **Metrics** count one rollback and just the operations that it lost, and need their token beyond loopback.
- **Settings.** A longer lease rides out a pause, `--evict-stalled-ms 0` holds requests and loses none, `up` refuses to change a cluster's
  shape, and an etcd under another authority is refused.

These rules were added later, for the requests and faults behind [the bugs of 253b789](../docs/promises.md). Most of them record and check the same load as a shape.

- **A whole machine's disk** goes back with the store or a member of etcd on it, while the only other machine with the newest commits is away. Nothing that was confirmed is lost.
- **Reused addresses.** Two machines exchange theirs. A machine at an absent one's address is not counted as two copies, and a new cluster at an old one's address keeps its files.
- **Slow links.** Every shard commits while one machine's packets are 300 ms late, the leader's included. A delay of 40 ms costs no rollback.
- **Slow and small disks.** At 12 MB a second, values of 60 MB survive killed workers and a clean stop with no rollback. A disk of 160 MiB takes 500 MB of overwrites, and deleting works once it is full.
- **Held-up attempts.** Each `DO` of sixteen sessions arrives a second time just after a rollback has been acknowledged, and none of those runs.
- **The memory limit** is reached and left again and again while workers die. A write that got `OOM` never runs, and with a token it takes a number.
- **redis-py at its defaults** loses nothing that it was answered on the session or durable port when machines lose power. A paused worker does not make it send a large pipeline twice.
- **Upgrades.** A loaded cluster of an earlier release is stopped, killed or loses power, with one copy and two, with etcd and without. Under this release it has every key, its tokens work, and its backup can be restored.

### The outside check

[outside/](../outside) was written from the contract and these documents, by someone who had written none of Tidemark.
Seventy-four clients, and up to 38 more in some shapes, record all that they send and get back, and the record is checked afterwards.

**It found three bugs at first, and three later rules failed too. All are fixed.** The third bug lost data: with two copies, a *busy* copy did not notice that its older
files had been deleted, so `healthy` went on counting it. When that happened on two nodes in turn, and the third then lost its
disk, a shard's committed data was gone. No wrong answer was given: the shard stayed out of service. Every copy now checks its
files each second, and the rule that showed the bug, `a_busy_copy_that_loses_an_old_file_stops_counting`, passes unchanged. See
[the journal](40-outside-check.md), which also tells of a rule on `/health` that failed once, and of the change to `status` that followed.

The checker rejects each of 81 doctored histories, at least one for every row of the table of promises.

#### On one machine

Each shape meets every fault that applies to it:

- workers, gateways, coordinators and the supervisor killed, alone, together, and during a recovery; processes and nodes paused;
- a node cut off from everything, from its peers but not its clients, in one direction, or from one other node;
- disks frozen and full, and a node or the coordinator restarted while its disk is still full;
- a node or the whole cluster losing power, and with it the writes that ext4 had not synced;
- with two copies, a node back with an empty, old or damaged disk, and every disk emptied in turn;
- with etcd, one member killed, and then its quorum;
- with relays, one or all of them killed, paused or unreachable, one killed with the leader, and one cut off from the coordinators.

Three shapes also have traders and every type: `goods`, `goods-one-copy`, and `crowd`. The last has 132 workers, so it relays unasked. It alone
meets a cut between every relay and the coordinators, and it is spared disks that are full, old, damaged or emptied in turn, which take it too long.

Two more kinds of shape have faults of their own. In *crashes*, only workers are killed or paused, and nothing may be lost. In *mistakes*, the store is
old or deleted, disks change places, and a clone runs beside the cluster.

This is `outside/run.py` in both modes of `--on-crash`, on a release build of commit 577d340, about eight shapes at a time on a busy 32-core VM. No history broke a promise,
and all 58 rules held. Each was run once, except that three shapes were run again with `--min-checkpoint-ms 200`, since waiters had shortened their checkpoints. The table has those runs.
That build is from before the bug fixes, and [promises.md](#the-runs) lists the runs since.

| Shape | `--on-crash` | Faults | Rollbacks | Losses told | Operations kept | Told lost | Widest loss | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One node, one copy | recover | 18 | 3 | 27 | 191,595 | 28 | 0 ms | 0 |
| | rollback | 18 | 13 | 222 | 195,570 | 3,189 | 896 ms | 0 |
| Three nodes, one copy, `--max-loss-ms 400` | recover | 22 | 7 | 185 | 305,205 | 1,260 | 356 ms | 0 |
| | rollback | 22 | 17 | 396 | 276,208 | 2,674 | 357 ms | 0 |
| Three nodes, two copies | recover | 27 | 6 | 171 | 307,816 | 2,192 | 652 ms | 0 |
| | rollback | 27 | 26 | 720 | 362,469 | 7,109 | 895 ms | 0 |
| Five nodes, two copies | recover | 27 | 9 | 433 | 516,805 | 12,388 | 891 ms | 0 |
| | rollback | 27 | 35 | 1,458 | 462,137 | 22,324 | 898 ms | 0 |
| Three nodes, two copies, etcd | recover | 29 | 12 | 285 | 485,259 | 2,462 | 860 ms | 0 |
| | rollback | 29 | 29 | 731 | 416,406 | 9,077 | 889 ms | 0 |
| Four nodes, two copies, a process for each shard | recover | 27 | 10 | 317 | 481,776 | 6,591 | 731 ms | 0 |
| | rollback | 27 | 31 | 873 | 359,920 | 11,279 | 896 ms | 0 |
| Two nodes, one copy, shifts | recover | 22 | 10 | 225 | 299,024 | 1,139 | 870 ms | 0 |
| | rollback | 22 | 16 | 407 | 246,375 | 6,957 | 890 ms | 0 |
| Three nodes, two copies, etcd, shifts | recover | 29 | 8 | 226 | 452,976 | 1,980 | 786 ms | 0 |
| | rollback | 29 | 29 | 728 | 419,144 | 7,949 | 847 ms | 0 |
| Five nodes, two copies, etcd, 15 workers behind relays | recover | 38 | 10 | 499 | 580,793 | 7,517 | 755 ms | 0 |
| | rollback | 38 | 49 | 1,822 | 525,110 | 20,483 | 894 ms | 0 |
| Three nodes, one copy, TLS, nine workers behind relays | recover | 31 | 5 | 197 | 403,517 | 1,590 | 724 ms | 0 |
| | rollback | 31 | 23 | 844 | 339,080 | 8,371 | 892 ms | 0 |
| Four nodes, two copies, TLS, 48 workers, one for each shard | recover | 27 | 8 | 211 | 401,805 | 5,403 | 832 ms | 0 |
| | rollback | 27 | 40 | 694 | 465,759 | 12,161 | 848 ms | 0 |
| Three nodes, two copies, etcd, trades | recover | 29 | 6 | 214 | 371,682 | 1,050 | 801 ms | 0 |
| | rollback | 29 | 26 | 1,145 | 253,438 | 6,687 | 824 ms | 0 |
| Two nodes, one copy, shifts, trades | recover | 22 | 7 | 202 | 284,649 | 2,438 | 671 ms | 0 |
| | rollback | 22 | 20 | 567 | 320,902 | 9,145 | 895 ms | 0 |
| Four nodes, two copies, etcd, 132 workers, trades | recover | 31 | 7 | 323 | 676,289 | 7,103 | 884 ms | 0 |
| | rollback | 31 | 23 | 768 | 518,643 | 13,117 | 820 ms | 0 |
| Mistakes: three nodes, one copy | recover | 13 | 9 | 106 | 224,408 | 472 | 860 ms | 0 |
| | rollback | 13 | 11 | 135 | 213,044 | 553 | 864 ms | 0 |
| Mistakes: three nodes, two copies | recover | 13 | 7 | 106 | 177,743 | 1,049 | 892 ms | 0 |
| | rollback | 13 | 8 | 119 | 159,707 | 357 | 859 ms | 0 |
| Crashes: two nodes, one copy, trades | recover | 25 | 0 | 0 | 414,523 | 0 | 0 ms | 0 |
| Crashes: three nodes, two copies, trades | recover | 25 | 0 | 0 | 392,073 | 0 | 0 ms | 0 |
| Crashes: four nodes, two copies, etcd, relays | recover | 25 | 0 | 0 | 505,948 | 0 | 0 ms | 0 |
| Crashes: three nodes, two copies, shifts | recover | 25 | 0 | 0 | 496,792 | 0 | 0 ms | 0 |

That is 910 faults and 13,504,590 surviving operations. The durable port answered 985,154 plain commands and lost none. The fast port answered 2,426,192 and
lost 8,652 writes, all to rollbacks. 68,846 `DO`s were repeated. The crashes killed 171 workers, and supervisors replaced 55 paused ones.
Twenty-four clean stops of three nodes lost none of 180,228 more operations.

The shapes with shifts have `--balance-above 100` and a hot spot that wanders, so shards keep shifting between a node's workers, and
`--gateway-threads 8`, so each gateway's threads share connections. `status` showed 1,131 shifts, and 355 of them
were in calm spells, where a rollback is a violation. In five shapes, sessions also take locks, of which 25,112 expired.
In those with trades, 705,711 transactions were replayed on the model, and 142 times a rollback kept a debit and took its credit.
[Journal 108](108-the-outside-check-again.md) has the runs that failed before this one.

#### On several machines

Four clusters of `tidemark node` shared four 8-core EPYC VMs, three of which also ran etcd, so each fault hit all that ran there. A fifth
VM ran `outside/machines.py` for each, beside a `tidemark bench` of 20,000 operations a second on native clients. Each run was made once,
at commit 10bbbb0, and every planned fault happened.

- **Every fault.** First a drain and a clean restart of each machine, which must cost no rollback. Then each
  role, and a whole machine, killed and paused; four two-way and three one-way partitions; power lost by one machine, and three
  times by all, once while their disks were slow; with two copies, a disk back empty, old or damaged; disks held to 20 or 100 operations a second, and a worker
  killed meanwhile; packets lost, repeated and reordered; and one relay, then all, killed and paused.
- **Wrong clocks.** One clock jumps an hour ahead and one an hour behind, through kills, partitions, a pause
  and a power cut, and then they jump back. Promise 5 is not required here. Then a machine is destroyed, and a new one takes
  its place; the cluster with one copy is not on it.

| Run | Shape | Rollbacks | Losses told | Operations kept | Told lost | Widest loss | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Every fault | Three machines, two copies, etcd | 23 | 643 | 601,296 | 6,396 | 888 ms | 0 |
| | Three machines, one copy | 30 | 716 | 464,983 | 8,839 | 890 ms | 0 |
| | Four machines, two copies, etcd, a process for each shard | 24 | 798 | 589,223 | 8,206 | 893 ms | 0 |
| | The same, behind relays | 28 | 881 | 580,487 | 9,682 | 893 ms | 0 |
| Wrong clocks | Three machines, two copies, etcd | 12 | 289 | 204,044 | 2,152 | 723 ms | 0 |
| | Three machines, one copy | 11 | 298 | 233,792 | 1,036 | 691 ms | 0 |
| | Four machines, two copies, etcd, a process for each shard | 13 | 368 | 209,316 | 2,237 | 884 ms | 0 |
| | The same, behind relays | 12 | 307 | 206,621 | 1,850 | 763 ms | 0 |

`bench` checked 40 million answers in these runs, and found none wrong.

#### Where it stops

Its power cuts do not tear sectors or empty a drive's cache. It sends about 40 of the data commands, with whole numbers, and records a few
thousand operations a second, through gateways. Under load, no clock is wrong by as much as `--session-ttl`. Trades, hashes and sets, shifts, shared
connections, the fast and durable ports, `--on-crash recover`, expiry and TLS were checked only on one machine. No cluster had more than 132 workers, or more than five nodes except in clean stops. To cut off relays but not the workers
beside them, it preloads a library that marks a relay's packets. The scrub is checked on an idle cluster with little data, so
its rate is not. There is no rule for replacing a disk that stays slow, the histograms and alerts, the limit of 65,536
connections, moving the only coordinator, or a machine replaced at a new address. Nor is there one for an etcd whose members are all old, `rewind`, a clone of one node, another cluster's disk, a stalled
event loop in a process that still runs, or promise 5 when clocks differ by less than it allows: they either agree or are far out. Native clients are checked only by `bench`'s own
model. It does not run `top`, `demo`, `bench --redis`, the examples or the client libraries, which have [scenarios of their own](../clients/README.md). Its deadlines assume a machine with CPU to spare.
Under load, a killed gateway or coordinator, or a stop of `up`, counts as a fault, so a needless rollback there would pass. That they cost none is
required only of a cluster with one client. A drain, and clean stops of `tidemark node`, must lose nothing under load.
A read on the fast port is checked only if no rollback followed it, since nothing else says whether it survived. Writes that span slots
and cluster-wide commands are checked only without load, and of the bounds on work only a transaction's.
The checks below, and the crates' own tests, reach further.

### The other checks

The table's results are from 10bbbb0, and so from before the bug fixes. On 577d340 the model checks passed, the simulator was clean on 235,380 seeds, half in each `--on-crash` mode, and so were the seven runs of `.ci/chaos`.
With most of the fixes (e807cd4), the simulator was clean on 60,000 fresh seeds in each mode.
On four real machines, `bench --client resp` got no wrong answer in 2 million through a killed worker, a power cut, a partition and a power cut of all four.

| Check | Adds | Result |
| --- | --- | --- |
| [Model check](29-model-checking.md) | Every order of events for the cut, rollback and retry rules, on two or three shards. No leases, and one coordinator | No violation in nine models of up to 3.8 million states. Each of 19 rules, when removed, gives a counterexample |
| [Simulator](30-the-simulator.md) | The production state machines under torn writes, late bytes and wild clocks, with [expiry, `MULTI` and the memory limit](50-adoption-gaps.md). No sockets, threads or backups | No violation in 200,000 seeds: 6.5 million faults, 276,957 rollbacks. One of them drew limits that no copy could keep up with, and was required to be healthy only once its writes paused. It catches 30 planted bugs, and [has found real ones](31-bugs-found-by-simulation.md). More seeds will likely find more: the 1.2 million before these found four real faults, of progress or a needless rollback, and none of a wrong answer |
| [Fault runner](27-the-history-checker.md) | Real processes with native clients, more types, drains, and up to 1,024 shards | No violation in 4,072 s of seventeen shapes: 1,445 faults, 33 million operations. It catches five planted bugs, and [found three real ones](28-bugs-found-on-real-processes.md). |
| [Fuzzing](34-fuzzing.md) | Hostile bytes for the gateway, worker, tokens and log files | Six targets, five minutes each, clean. At 9568f5d, eight targets ran clean for 30 minutes each on a busy machine, with 17.6 million inputs in all. An earlier run found one overflow |
