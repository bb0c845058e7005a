# E186. A claim ends every token before the third node can lend its key

**Open.** An independent check of the fixes found it on 18703cee. It is a sibling of E57.

- **Promise:** P32. operations.md says that tokens stay good through a new peer secret, unless the keys are deleted on every machine.
- **Trigger:** E57's, with three nodes that are stopped in turn, the coordinator's last. Only that one has lost `run/node-0.keys`. They are started in order, 1.5 s apart.
- **How it shows:** every older token gets `BADTOKEN` for good, though two nodes of three have the former key. After the opposite order of stops, tokens stay good.
- **Cause:** the stop leaves nodes 0 and 1 as the witnesses, so the claim passes before node 2 joins. `Lenders::open` (crates/coordinator/src/sealing.rs:119) counts only nodes that have joined. It takes one with the key and one without for a deletion, and the claim draws a new key at once (standby/choice.rs:136).
- **Proposed fix:** if some node lends a key that opens, and the nodes yet to join could tip the count, let the claim wait for them for a bounded time, and have `status` name them.
- **Repeated:** 5 of 5, one of them with etcd. The control held 5 of 5.

**Test.** `E186_a_claim_ends_every_token_before_the_third_node_lends_its_key.py` in `tests/bugs/cases`.

**What to do.** Start the machine that has lost its keys last.
