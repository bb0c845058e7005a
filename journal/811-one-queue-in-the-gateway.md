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

That output is the same, byte for byte, with the gateway of 379a4245 and with this one. It has no worker's port and no stop. The simulator, the other tests and the bugs' cases cover those.

Two things differ on purpose at a worker's port: B300, and a connection's first command, which no longer goes the short way.

## The crate is not shorter

The aim was 1,500 fewer lines. It went from 14,553 to 15,455. The flood's fix and held tokens added about 600. The restructuring itself added 320: accessors, each layer's list of exports, and imports.

The estimate took the four paths for copies of each other. They are not. Plain commands run again after a rollback, a session halts, and a token is told. Each has its own order of errors, which clients can see.
What the three queues shared was about 100 lines. Most of the rest is one rule for one library's way of resending, each with a test on the real library. The crate gets much shorter only if some of those promises go.

## Left to do

1. A subscriber's replies still wait for confirmation beside the queue, since messages join them there. They could be a fourth `Release`.
2. `conversation/` is private as a whole, but its 25 files still share its fields. The own session's five, and the transaction's five, could each be a type.
3. `senior` and `look` are still riddles. The coordinator's timeouts, the circle in `leader/`, and token format 3 were not touched.
4. No speed work was done. Profiles are flat: with one request in flight, the kernel has 62% of a gateway's time, and no function of ours over 3%.
