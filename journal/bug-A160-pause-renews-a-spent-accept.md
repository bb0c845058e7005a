# A160. One `accept lost-commits` still gives up both histories, if a coordinator is paused or cut off for 5 s

An independent check of [A157](bug-A157-one-accept-gives-up-both-histories.md)'s fix found it on 3c71471a. It is what that fix left.

- **Promise:** P1, P16, P90, and recovery.md, Two histories: "Choose one side. Whatever only the other confirmed is lost."
- **Trigger:** as for A157, so the nodes of the side that is to be kept are off. The command gives up node 2's commits, and then repeats its order for up to 60 s. Meanwhile node 2 is paused or cut off for over 5 s.
- **How it shows:** its coordinator also gives up the commits of nodes 0 and 1, with no question. Each then `has lost its record`, and the rewind that `status` advises loses a confirmed write.
- **Cause:** `Judge::accept_loss` (crates/coordinator/src/standby/disputes.rs:75) takes a repeat for a new command after `NEW_ORDER_AFTER` of silence, whatever caused that.
- **Repeated:** 3 of 3 with a pause, and 2 of 2 with a cut. It holds with neither.

**Fix.** The command gets the refusal's words together with the commits that they stand for (`GetDispute`), and its order names those commits (`GiveUp`).
A coordinator gives up only what it would offer now and the order names. So a spent order covers nothing, and `NEW_ORDER_AFTER` is gone.

| Option that failed on paper | Why |
| --- | --- |
| An id for each command | A coordinator that restarts, or first hears the order late, does not know that the id is spent |
| A digest of the words | They change when another node of the same side reports, and the command would then fail for no reason |
| Stop repeating once the refusal changes | An order that is already on its way would still count |

**Tests.** `A160_a_pause_makes_one_accept_give_up_both_histories.py` in `tests/bugs/cases`, and `a_repeated_order_gives_up_only_what_the_operator_was_shown` in the coordinator.
The case now gives no verdict if the sides change before the command begins, as they may on a slow machine.

**Cost.** Three new messages in protocol 11, which no release has yet. A node that shows a further history while the operator reads the question needs a second command.
