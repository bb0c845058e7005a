# Checking the fast and durable ports

## The problem

The checker worked out who survived from sessions: what is committed survives, and so does all before it. [Plain commands](80-the-fast-and-durable-ports.md) have no session.
At first each was recorded as a session of one operation. That left out the order of a pipeline on the fast port, every read there, and whether a wait's `ROLLBACK` was true.
And the workload never deleted a key, though a read that misses is the easiest way to break promise 7.

## The rules

A connection is now one log ([`checker/plain.rs`](../crates/verify/src/checker/plain.rs)), and nothing in it proves that anything before it survived.

| Promise | Rule |
| --- | --- |
| 7, and so 1 and 3 | A result on the durable port is a report that the command is committed. So all that it saw must survive too |
| 1 on the fast port | A wait that gives 1 reports the writes before it, back to the last `ROLLBACK`, which does not say which were lost |
| A wait tells the truth | The nth `ROLLBACK` since a 1 takes n writes that may be lost, each with a fault to excuse it. 0 takes a write to wait for |
| 6, and order | A connection's commands on a key take effect in order, unless the earlier has no answer |
| `TRYAGAIN` | It does not survive. It may have been seen, if a rollback could have come between |
| Nothing is closed or stuck | Any other error is a violation. The simulator also fails a gateway that owes a reply for too long, and the fault runner [a connection that ends with no outage](90-stock-clients-in-the-fault-runner.md) |

**Reads on the fast port** are never reported committed, so they would never be checked. We considered counting any read whose reply shows only survivors. But a list's length names no
writer, and the contract lets a lost read be stale. Instead a command counts as surviving if its shard committed a later write before any fault that could roll back. In a storm that is seldom so.

**Deletions.** Registers now take `GETDEL`. A nil names no writer, so the search may put in or leave out a deletion whose fate is open. The search used to take at once any step that changed nothing,
which is wrong for a deletion in doubt: it may land later, when there is something to delete.

Deletions also made the search too slow for `chaos --flood`, where all of a key's writes are in flight at once. One history of 8.1 million operations was still being checked after 200 s. The search now never
replaces a register's value while some reply that saw it is still unplaced, and that history takes 28 s of processor time. Most of that is still the search, so the flood keeps its workload without deletions.

With its durable clients pointed at the fast port, the fault runner found 194 violations in 10 s of killed workers, among them `AnswerIsFinal` and `NoOrphan`.

## Planted bugs

`tidemark sim --plant NAME`, counted until six seeds failed or 1,500 had run, so the rates are rough.

| Bug | Shows in one seed of |
| --- | --- |
| A durable write is answered before its commit | 2 |
| A durable read overlooks an uncommitted write, or a deletion | 35, or 500 |
| A lost command is answered and not run again | 12 |
| A command that survived is run again | 10 |
| A batch is sent again ahead of a lost one | 230 |
| A command overtakes others in its lane | 3 |
| `TRYAGAIN` for a reply that was held for its commit, or for an `MSET` that ran in part | 8, or 19 |
| A reply is held past its time | 8 |
| A wait ends too soon, forgets a loss, or invents one | 27, 9, or 50 |

One bug went unnoticed in 10,000 seeds: keeping the replies behind a lost command. It takes a command that changed nothing, a read of the same key in a later batch, and another's write
between the rollback and the second run. [A story](../crates/verify/src/sim/tests/ports.rs) arranges that, and the checker then objects.

## What was found

Nothing in the gateway. Two seeds of 2,000 failed the first rule for a stuck connection, and the rule was wrong: a gateway that wakes from a pause gives an overdue command
a quarter of the timeout more, by design.

## Where it stops

Order within a slot is checked for each key, and not between two keys. `MGET` and `MSET` across shards are sent only in the simulator, and `DEL`, `UNLINK`, `EXISTS`, `TOUCH` and cluster-wide commands
by neither. Pipelines are short and replies small, so the limits on a connection's memory are not reached.
