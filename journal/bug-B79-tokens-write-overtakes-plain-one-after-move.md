# B79. After a move, a token's write overtakes a plain one in the same pipeline

The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Promise: P85. docs/clients.md: "A command with a token and one without never overtake each other". The contract: "A pipeline keeps its order on one slot through a move, if the client waits for all the replies and then resends in order what was redirected."

A node is drained and given its shards again, as in a restart. Meanwhile a connection to its worker's durable port gets one MOVED. Once the cluster is healthy again, that connection sends, in one piece and to the right worker: SET gold 100, and SESSION DO token INCRBY gold 30. It does all that the contract asks. The SET is redirected, the INCRBY runs at once, and the SET then overwrites it. Both are confirmed, and the purse holds 100.

**Cause.** For 10 s after a MOVED, `admit_slot` goes on redirecting a connection's plain commands though their shard is back, but `admit_token_slot` ignores those redirections (crates/gateway/src/cluster/mod.rs).

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. So every kind of command passes through its connection's one queue.

**Test.** `B79_a_tokens_write_overtakes_a_plain_one_after_a_move.py` in `tests/bugs/cases`. Also `a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked`.
