"""After a move, a pipelined chain or PUBLISH runs ahead of an earlier write on the same slot. That write then wipes out the chain's credit.

Promise: "a pipeline keeps its order on one slot through a move, if the client waits for all the replies and then resends in
order what was redirected". A chain waits for the commands before it. The contract makes PUBLISH "a write, on its channel's slot".
This is not the known limit about pauses: the pipeline is one short send, and no timing matters.

Trigger: two shards of one worker are parted, here by a new balance after `drain --undo`. A client that has not heard of it sends
SET bob 0 and then a chain that pays bob 30, or SET {bob}status and then PUBLISH {bob}news. No fault.

--control leaves out the move.
"""

import time

from rig.case import CONTROL, finish, no_scene
from rig.client import CLUSTER_DURABLE, DURABLE, FAST, Client, Err, address, chain_of
from rig.cluster import start_fleet
from rig.slots import at, owner, slots

fleet = start_fleet(3, 12)
if fleet.run("drain", 2)[0] != 0:
    no_scene("the drain failed")
time.sleep(0.5)
before = after = slots(0, CLUSTER_DURABLE)
if not CONTROL:
    fleet.run("drain", 2, "--undo")
    time.sleep(4)
    fleet.healthy()
    after = slots(0, CLUSTER_DURABLE)
names = [f"gold:{number}" for number in range(1000)]
bob = next((key for key in names if CONTROL or owner(before, key) != owner(after, key)), None) or no_scene("nothing moved")
home = owner(before, bob)
ann = next(key for key in names if key != bob and owner(before, key) == owner(after, key) == home)
judge, subscriber = Client(DURABLE, address(0)), Client(FAST, address(0))
judge("SET", ann, 100)
channel = f"{{{bob}}}news"
subscriber("SUBSCRIBE", channel)


def pipeline(*commands):
    """Each item is a command, or a list of them that is resent together."""
    units = [unit if isinstance(unit, list) else [unit] for unit in commands]
    worker = home
    for _ in range(10):
        replies = iter(at(worker).many([command for unit in units for command in unit]))
        moves = [
            [reply for reply in [next(replies) for _ in unit] if isinstance(reply, Err) and reply.startswith("MOVED")] for unit in units
        ]
        units = [unit for unit, moved in zip(units, moves) if moved]
        if not units:
            return
        host, port = next(filter(None, moves))[0].split()[2].split(":")
        worker = (host, int(port))
    no_scene("it was redirected without end")


pipeline(("SET", bob, 0), [chain_of(("DEBIT", ann, 30), ("INCRBY", bob, 30))])
purses = [int(gold) for gold in judge("MGET", ann, bob)]
pipeline(
    ("EVAL", "redis.call('set', KEYS[1], 'paid'); redis.call('publish', ARGV[1], 'first')", 1, f"{{{bob}}}status", channel),
    ("PUBLISH", channel, "second"),
)
heard = [subscriber.read()[2].decode() for _ in range(2)]
finish(
    sum(purses) != 100 or heard != ["first", "second"],
    f"after SET bob 0 and a chain that pays him 30 of 100, the purses hold {purses}; two messages on one slot were heard as {heard}",
)
