"""A shard stays for good on a machine that no other can reach, though the rest have the room that the manual asks for.

Promise: P20. "Leave each machine room for its share of a lost machine's data, which with three nodes is 50% more" (operations), and such a
node's "shards leave by themselves if the rest have room" (monitoring).
Trigger: three machines, each under 65% of `max_memory`. One's worker port is closed to the other two. In the control it is cut off
altogether, which is the worse fault.
"""

import time
from functools import partial

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import PORT, address, call, durable
from rig.cluster import settle
from rig.machines import Machines
from rig.network import cut, nft
from rig.slots import tags

SHARDS, LIMIT = 6, 16 << 20
fleet = Machines(3, {"max_memory": LIMIT}, members=(), shards=SHARDS).start()
settle(fleet)
keys = tags(SHARDS)


def sizes() -> list[int]:
    time.sleep(1.5)
    return [shard["memory_bytes"] for shard in fleet.status()["shards"]]


def load(first: int, count: int) -> None:
    writes = [("SET", f"{tag}{n}", "x" * 10_000) for tag in keys for n in range(first, first + count)]
    need(until(lambda: set(durable(0).many(writes)) == {"OK"}, 30), "the data did not fit")


load(0, 400)
load(400, int(400 * 0.32 * LIMIT / max(sizes())) - 400)
settle(fleet)
say(f"each node holds {2 * max(sizes()) / LIMIT:.1%} of its limit")
served = dict.fromkeys(keys, 0.0)


def write(node: int, tag: str) -> None:
    while True:
        if isinstance(call(node, "INCR", tag), int) and node == 0:
            served[tag] = time.time()
        time.sleep(0.5)


def stuck() -> list[int]:
    return [shard for shard, tag in enumerate(keys) if time.time() - served[tag] > 4]


for tag in keys:
    for node in 0, 1:
        in_background(partial(write, node, tag))
if CONTROL:
    cut([2], [0, 1])
else:
    rule = f"ip saddr {{ {address(0)}, {address(1)} }} ip daddr {address(2)} tcp dport {PORT + 10} drop"
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
began = time.time()
time.sleep(6)
is_well = until(lambda: not stuck(), 54)
say("the shards' owners:", [shard["node"] for shard in fleet.status()["shards"]], f"a read gives {call(0, 'GET', keys[-1])!r:.40}")
finish(not is_well, f"{time.time() - began:.0f} s after the fault, shards {stuck()} confirm no write: {fleet.complaints()[:1]}")
