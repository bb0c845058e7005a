# A157. One `accept lost-commits` gives up both histories, though it names only one

An independent check of [B133](bug-B133-refusal-over-two-histories-ends-without-etcd.md)'s fix found it on 3cd6f0bd.

- **Promise:** P1, P90, and recovery.md, Two histories: "Choose one side. Whatever only the other confirmed is lost."
- **Trigger:** nodes 0 and 1 continue the store's history while etcd is down. Node 2 then shows another history, of a higher term. Nodes 0 and 1 are off when the operator runs `accept lost-commits`.
- **How it shows:** `status` and the command name only node 2. The coordinator gives up node 2's commits, and three seconds later those of nodes 0 and 1, with no question.
  When they start, each `has lost its record`, and `status` advises `tidemark rewind`. That loses the writes which the chosen side had confirmed.
  Before B133's fix all three were given up too, but the operator was told so first.
- **Cause:** the order names no commits, and the command repeats it until a coordinator leads (crates/node/src/admin/mod.rs:125).
  `Judge::judge` ignores it only for `RECORDS_TIMEOUT` (crates/coordinator/src/standby/disputes.rs:144). It then takes it for an order to give up whatever is still open.
- **Repeated:** in every run. It holds if nodes 0 and 1 stay on.
- **Proposed fix:** let the order carry the commits that the operator was shown, and give up no others. The cluster then waits for nodes 0 and 1.

**Fix.** An order is spent once the store shows that something was given up since it first came. Its repeats then do nothing, and the cluster waits for the other nodes.
The order still names no commits. So a command that is paused for 5 s counts as a new one, and so it does to a coordinator that starts meanwhile.

**Test.** `A157_one_accept_gives_up_both_histories.py` in `tests/bugs/cases`.

**Cost.** With three histories, the command must be run twice, 5 s apart.
