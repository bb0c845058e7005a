"""A chain is refused because a debit's key has under a second left, if any other step on that shard needs its own key to itself.

Promise: such a chain is refused only if that step "would fail once a key has expired" (docs/clients.md, Chains).

Trigger: no fault. A quota that lasts a second is debited, and the chain then pops from a list that has no deadline.

With --control the list is on another shard.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import FAST, Client
from rig.cluster import start_up
from rig.slots import tags

start_up()
here, there, *_ = tags(4)
client, quota, loot, replies = Client(FAST), here + "quota", (there if CONTROL else here) + "loot", []
for _ in range(20):
    client.many([("RPUSH", loot, "sword"), ("SET", quota, 5, "PX", 990)])
    replies.append(client.chain(("DEBIT", quota, 1), ("LPOP", loot)))
refused = [it for it in replies if "will expire" in str(it)]
if not refused and [4, b"sword"] not in replies:
    no_scene(f"no chain ran: {replies[0]}")
finish(refused, f"{len(refused)} of 20 chains were refused: {refused[:1]}")
