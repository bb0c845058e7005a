# E57. Changing the peer secret as a coordinator's machine comes back empty ends every token

**Open.** It is what the fix of [E56](bug-E56-new-secret-and-a-moved-coordinator.md) left. A tester of the operator's tools found it by reading, and the test below shows it on real processes.

**How it shows.** The secret is changed, and the first coordinator to lead afterwards runs on a machine that never had the old one, or has lost its disk. It draws a new key, and every older token gets `BADTOKEN`. That breaks P32.
Nothing that was committed is lost, and the log says why.

**Cause.** The former keys are on the other machines, and nothing sends them to a coordinator.

**Why it is open.** Deleting those files is also how an operator replaces a key that has leaked, so a coordinator cannot refuse to lead without them.
The witnesses could send their former keys along with their records. That puts secrets on links that need not be encrypted, and a file that was overlooked on one node would then keep a leaked key in use.

A stand-in for that was built, in which each node also reads the other nodes' files. With three nodes on real processes, the token then outlived the loss of the coordinator's file.
But when the files were deleted to replace a leaked key, and the one on a node with no coordinator was overlooked, the old token was still accepted. Today it gets `BADTOKEN`. That weakens security, so it was not kept.
The two cases can leave the same files, so a fix needs the operator to say which is meant.

**What to do.** Before the start, copy another machine's `run/node-N.keys` to the coordinator's, under its own number. The token then stayed good.

**Test.** `tokens_outlive_a_new_peer_secret_though_the_coordinators_machine_has_lost_its_keys` in `crates/cli/tests/procedures.rs` is expected to fail.
