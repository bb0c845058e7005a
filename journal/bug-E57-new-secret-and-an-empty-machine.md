# E57. Changing the peer secret as a coordinator's machine comes back empty ends every token

**Open.** It is what the fix of [E56](bug-E56-new-secret-and-a-moved-coordinator.md) left. A tester of the operator's tools found it by reading, and the test below shows it on real processes.

**How it shows.** The secret is changed, and the first coordinator to lead afterwards runs on a machine that never had the old one, or has lost its disk. It draws a new key, and every older token gets `BADTOKEN`. That breaks P32.
Nothing that was committed is lost, and the log says why.

**Cause.** The former keys are on the other machines, and nothing sends them to a coordinator.

**Why it is open.** No fix was built. Deleting those files is also how an operator replaces a key that has leaked, so a coordinator cannot refuse to lead without them.
The witnesses could send their former keys along with their records. That puts secrets on links that need not be encrypted, and a file that was overlooked on one node would then keep a leaked key in use.

**Test.** `tokens_outlive_a_new_peer_secret_though_the_coordinators_machine_has_lost_its_keys` in `crates/cli/tests/procedures.rs` is expected to fail.
