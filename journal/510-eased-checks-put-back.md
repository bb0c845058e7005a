# Putting the eased checks back

## The problem

An independent reading of the history between 496776a and 3dcb6e1e listed the checks that were eased after they failed, and the coverage that was cut. This is what became of each.

## Checks that were eased

| Check | State |
| --- | --- |
| A trade whose credit overflows | Back. The scenario demands 100 and 0 |
| A pipeline too long to read ahead | Back, in the gateway's `intake.rs` |
| P85, order through a move | Back. Neither the promise nor the contract excepts a pause |
| P28, a write that got `OOM` was never seen | Back, and the product is fixed. See below |
| A lone node with neither disk nor store | Back, since [D173](bug-D173-calls-wait-after-a-lone-node-goes-back.md) was fixed. So is an old store |
| A drain that writes outrun, quicker disks for a refill, short versions with chains, and `settle` in `repairs.rs` | Back, and [the product is fixed](441-copies-that-are-outrun.md) |
| The smallest bound on uncommitted bytes, with chains | **Still raised** for timeouts of 0.5 to 1 s. Without that, 1 of 840 seeds failed for it: in 185, with `recover`, chains passed a timeout of 0.5 s with no fault. We infer the queue that `tune_for_chains` describes, at a bound of 1,000 bytes. Runs with other timeouts do draw that bound |
| The default timeout for a key of 63 MiB | Replaced. The old check needed a quiet machine. Each command now gets the default 3 s in the processor time of the whole cluster, and took 0.2 to 1.0 s at a load of 150. A wait that uses no processor is still held only to 30 s |
| Tokens are told of four rollbacks of four | Replaced. `tokens_count_every_rollback_that_surely_took_an_answer` demands all, up to four, that took a mark of its own and the answers after it. The older tests still demand two. There a loss is certain only if the test knows that the generator has an uncommitted answer from the victim, and the generator says nothing until it ends. Its check of gold and goods still fails if a loss goes untold |
| A closed connection at a cluster port | Replaced. See below |
| A refused wait, which was not recorded | Replaced. See below |
| No "another history" for a disk that was left out | Gone with its test, which demanded that a disk with later commits be overwritten. The cluster now stops, and [both ways out are tested](420-changed-tests.md) |
| Zones moved to other seeds | `sim --zones` gives them to every seed with two copies, so both choices can be run. 600 seeds from 1000000 were clean with rollbacks. Changing the draw instead would have changed the stories that tests pin. CI now runs 50 such seeds a core in each mode, and 1,600 were clean in each |

## Coverage

| Gap | State |
| --- | --- |
| Mirrors in the outside check | Each of the ten shapes without them has a twin. The power cut of every node takes owners with their mirrors, and a twin must still see a session lose work. We ran `two-copies-mirrors` and `relays-mirrors`, and both passed |
| Mirrors with stock clients under faults | `.ci/chaos` has them in both modes, and keeps the run without |
| Mirrors in the libraries' scenarios | [Each has a twin](610-scenarios-with-mirrors.md) |
| Mirrors in the runs of features | **No new twins** |
| CI's sweep with mirrors, chains, scripts, queues and cluster clients | In CI, with 100 seeds a core in each mode. A seed costs 1.1 s |
| Six tests of planted bugs | Back. The pay-back's already was. The other five now fail a unit test, where the simulator had needed luck |
| Two tests of the pinner | Back. The one of signs of life now reads a real node's threads |
| `import.rs` without Valkey | It prints `SKIPPED`, and CI installs Valkey where it can |
| The outside check in CI, longer fault runs, the story of 1,000 nodes, and sanitizers | **Not done.** Nor did we try the list's new kinds of check, or its failures with no cause |

## `OOM` after a rollback

A write ran, a read saw it, and its reply was lost. A rollback took both, the client sent it again, and the shard was full. [295](295-four-seeds-and-the-cost-of-one.md) eased the checker for this.

| Option | Verdict |
| --- | --- |
| Run the repeat past the limit | Argued. It breaks the bound on memory |
| Keep trying until the deadline | Argued. A call with no deadline would hang, and deletions behind it would wait |
| `INDOUBT`, if an attempt went unanswered in an earlier world-line | Chosen. It ends a native session, but only when a rollback and a full shard meet one request |

Our first version told plain commands by their lack of a session id. But a chain on a plain port has one, and so got `INDOUBT` before the timeout, against P38. Four of 1,200 seeds with chains showed that.
The gateway now says which requests are plain. Those and tokens keep their `OOM`, which means that no attempt survives, as the checker allowed before 295.
`a_refusal_says_nothing_of_an_attempt_that_a_rollback_may_have_undone` is the test.

## Closed connections and refused waits

Each fault now records the cluster ports of the processes or machines that it hits. Only such a fault excuses a connection that closes there. Another node's outage no longer does.
We first guessed that holding a worker's event loop closes nothing. But its supervisor kills it, so that counts as its own fault.

A wait that gets `ERR` for another connection's writes is recorded again. It needs a fault that could roll back within the minute before.
A fault that is under way excuses it too, as it did before the check was eased, since the manual gives the same error for a shard that is out of reach.
A gateway that restarts refuses for a minute after it learns of an old rollback. The checker does not excuse that.
