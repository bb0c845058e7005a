# 811. One queue in the gateway

## The problem

Replies waited in three queues, and which one took a reply depended on which were empty. `Conversation` had 41 public fields. Most files both defined a part of its state and added methods to it,
so the crate's parts imported each other in circles. A command's name was looked up in 26 places.

## What was done

| Before | Now |
| --- | --- |
| `outbox`, `plain/queue` and `withheld` | One `Queue`. An entry is a plain command, a call, or a written reply with its `Release`: now, mirrored or committed |
| Public fields, written from `connection/` and `machine/` | Private to `conversation/`. What is known of the client is `Client`, and who it is `Identity`, each with private fields. Three flags are one `Life`, which only moves forward |
| `Verb::named` wherever it was needed, and a second test for scripts | `Words`, made as a command leaves the input. A user's rights still look the name up again |
| Checks that gave `Option<Result<Step, Refusal>>` | `Start<()>`, so that a check is one line with `?` |
| The direct path's own list of conditions | `is_ordinary`, by which `dispatch` skips the same checks |
| The rule for when a session may send, twice | `client-core/send_rule.rs` |
| One folder | Eight layers, listed in `lib.rs`. None uses one above it |

Merging the queues showed [B300](bug-B300-tokens-replies-change-places.md), in which replies went to the wrong commands.

## How it was checked

`tests/gateway/conversations.rs` plays seeded random conversations on all three ports, with rollbacks, refusals, outages, timeouts, hang-ups and changes of rights. It prints every reply and request, with its step.

    SEEDS=3000 cargo test -p tidemark-gateway conversations -- --nocapture

That output is the same, byte for byte, with the gateway of 379a4245 and with that of 4b2f654f. It stayed so until 71c32c15 let the client have more batches in flight, and was not compared after that. It has no worker's port and no stop. The simulator, the other tests and the bugs' cases cover those.

Two things differ on purpose at a worker's port: B300, and a connection's first command, which no longer goes the short way.

## What it costs

The gateway's user time for each command, in ns, under `redis-benchmark`, with one copy. The two builds ran at the same time on a machine whose load was over 100, and the second has other changes to the client too.

| | 379a4245 | e57b8ebf |
| --- | --- | --- |
| Fast port, 200 connections with one request each | 4,166, 5,633, 3,700 | 4,766, 5,000, 3,900 |
| Fast port, 64 deep | 728, 888, 644 | 764, 860, 676 |
| Durable port, 256 deep | 685, 740, 585 | 680, 715, 615 |
| Session port, 64 deep | 2,733, 3,466, 3,083 | 3,283, 3,916, 3,050 |
| Tokens, one request each | 4,500, 5,450, 5,550 | 4,900, 5,850, 6,650 |

**The last two rows may be about 10% dearer.** Their profiles show no one cause. A worker's own port was not timed.

## The crate is not shorter

The aim was 1,500 fewer lines. It went from 14,553 to 15,507. The flood's fix and held tokens added about 650. The restructuring itself added 320: accessors, each layer's list of exports, and imports.

The estimate took the four paths for copies of each other. They are not. Plain commands run again after a rollback, a session halts, and a token is told. Each has its own order of errors, which clients can see.
What the three queues shared was about 100 lines. Most of the rest is one rule for one library's way of resending, each with a test on the real library. The crate gets much shorter only if some of those promises go.

## Left to do

1. Time the session port and tokens on a quiet machine, at 4b2f654f and its parent.
2. A subscriber's replies still wait for confirmation beside the queue, since messages join them there. They could be a fourth `Release`.
3. `conversation/` is private as a whole, but its 25 files still share its fields. The own session's five, and the transaction's five, could each be a type.
4. `senior` and `look` are still riddles. The coordinator's timeouts, the circle in `leader/`, and token format 3 were not touched.
5. No speed work was done. Profiles are flat: with one request in flight, the kernel has 62% of a gateway's time, and no function of ours over 3%.
