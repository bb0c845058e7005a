# Expected to fail: open bug A603.
"""The gateways of a half-failed zone get every sound machine emptied into that zone. It confirms writes alone, and takes them with it.

Promise: P1 and P87, and "A sick machine loses its shards" (contract).
Trigger: six machines in three zones of two, all at their defaults, with 72 MB of data and clients at every gateway. A zone that has not the
leader can no longer reach the other zones' workers. It is lost 30 s later, and its machines are replaced. No other machine ever has a fault.
In the control the same happens, but that zone's gateways have no clients.
"""

import shutil
import time
from functools import partial

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import PORT, address, call, durable, is_refused
from rig.cluster import settle
from rig.machines import Machines
from rig.network import heal, nft
from rig.servers import Etcd
from rig.slots import tags

SHARDS = 12
fleet = Machines(6, members=(), zones=[0, 1, 2] * 2, shards=SHARDS, etcd=[Etcd().start().url]).start()
settle(fleet)
first = (fleet.status()["leader"] + 1) % 3
zone = [first, first + 3]
others = [node for node in fleet.nodes if node not in zone]
keys, is_over = tags(SHARDS), False
confirmed = dict.fromkeys(keys, 0)
for tag in keys:
    need(set(durable(0).many([("SET", f"{tag}{n}", "x" * 10_000) for n in range(600)])) == {"OK"}, "a write failed")
settle(fleet)


def write(node: int, key: str) -> None:
    while not is_over:
        if isinstance(reply := call(node, "INCR", key), int):
            confirmed[key] = max(reply, confirmed[key])
        time.sleep(0.2)


writers = [in_background(partial(write, node, key)) for key in keys for node in [others[0], *([] if CONTROL else zone)]]
inside, outside = (", ".join(map(address, nodes)) for nodes in (zone, others))
rule = f"ip saddr {{ {inside} }} ip daddr {{ {outside} }} tcp dport {PORT + 10} drop"
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
say(f"nodes {zone} cannot reach the others' workers")
for _ in range(10):
    time.sleep(3)
    say("the shards' owners:", [shard["node"] for shard in fleet.status()["shards"]])

fleet.switch_off(*zone)
is_over = True
heal()
for writer in writers:
    writer.join()
for node in zone:
    shutil.rmtree(f"{fleet.dir}/{node}")
fleet.start(*zone)
need(until(lambda: fleet.has_lost_a_shard() or fleet.healthy(0), 60), f"the replacements did not settle: {fleet.complaints()}")
replies = durable(others[0]).many([("GET", key) for key in keys])
gone = [key for key, reply in zip(keys, replies) if is_refused(reply) or int(reply or 0) < confirmed[key]]
finish(gone, f"{len(gone)} of {SHARDS} shards have lost confirmed writes: {str(fleet.shard_problems()[-1:])[-330:]}")
