# D12e. A cut between just two nodes is reported, and not mended

**Open.** If neither node leads, each one's gateway cannot use the other's shards for as long as the cut lasts. Other gateways can, and `status` says which worker cannot be reached.

**Cause.** Shards are moved only on the word of two nodes ([D12a](bug-D12a-unreachable-node.md)), so that one gateway that is cut off does not empty every other node.

**Left to try.** Move shards on one gateway's word if it reaches most other nodes, or pass its requests through a third node. There was no time for either.

**Test.** The story `shards_leave_a_node_that_one_gateway_cannot_reach`, which is expected to fail.
