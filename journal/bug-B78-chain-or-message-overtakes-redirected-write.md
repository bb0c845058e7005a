# B78. A chain or a message overtakes a redirected write

The independent check of ports found it on 3dcb6e1e.

**How it shows.** After a move, a pipelined chain or PUBLISH runs ahead of an earlier write on the same slot. That write then wipes out the chain's credit.

Promise: "a pipeline keeps its order on one slot through a move, if the client waits for all the replies and then resends in order what was redirected". A chain waits for the commands before it. The contract makes PUBLISH "a write, on its channel's slot". This is not the known limit about pauses: the pipeline is one short send, and no timing matters.

Trigger: two shards of one worker are parted, here by a new balance after `drain --undo`. A client that has not heard of it sends SET bob 0 and then a chain that pays bob 30, or SET {bob}status and then PUBLISH {bob}news. No fault.

**Cause.** `exec_chain` (gateway/src/chain.rs) asks `admit_slot` only about the chain's first slot, and `slot_for_clients` (gateway/src/cluster/mod.rs) gives PUBLISH none. So neither sees that the connection has just been redirected for a shard that it writes.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. So every kind of command passes through its connection's one queue.

**Test.** `B78_a_chain_or_a_message_overtakes_a_redirected_write.py` in `tests/bugs/cases`. Also `a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked`.
