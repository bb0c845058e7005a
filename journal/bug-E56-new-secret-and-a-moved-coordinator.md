# E56. Changing the peer secret while the coordinator moved ended every token

**Found by** an independent check of the operator's tools, on real processes. It came with the fix for [C5](bug-C5-token-key-in-etcd.md).

**How it showed.** One stop both moved the only coordinator and changed the peer secret, each as the guide says. Every token then got `BADTOKEN`, and nothing was logged. That breaks P32.

**Cause.** Only a machine that ran a coordinator kept the former sealing keys. The new one could not open the key for tokens, and drew another.

**Fix.** Every node keeps them (`node/sealing_keys.rs`), and a claim that draws a new key says so. What that leaves is [E57](bug-E57-new-secret-and-an-empty-machine.md).

**Test.** `tokens_outlive_a_new_peer_secret_in_the_stop_that_moves_the_coordinator` in `crates/cli/tests/procedures.rs`, which failed before the fix.

**Cost.** A private file in `run/` on every node. Each already holds the peer secret.

**An independent attempt.** A check changed the secret and moved coordinators among 27 faults under load, and found nothing.
