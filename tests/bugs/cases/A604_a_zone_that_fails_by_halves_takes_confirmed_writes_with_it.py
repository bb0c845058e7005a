# Expected to fail: open bug A604.
"""A zone whose network half fails confirms writes alone, though every other machine works. When it is then lost, they are gone for good.

Promise: P1 and P87. "Two copies in one zone count as one, as long as another zone has a working machine" (design). The rest of A90.
Trigger: five machines in three zones (2, 2, 1), all at their defaults. A zone of two, which has not the leader, can no longer reach the
other zones' workers, but still reaches the coordinators.
After 25 s of confirmed writes that zone is lost, and its machines are replaced. No other machine or path ever has a fault.
In the control the zone's network is sound until it is lost.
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
from rig.slots import keys_by_shard

SHARDS, ZONES = 12, [0, 1, 2, 0, 1]
fleet = Machines(5, members=(), zones=ZONES, shards=SHARDS, etcd=[Etcd().start().url]).start()
settle(fleet)
zone = [1, 4] if fleet.status()["leader"] == 0 else [0, 3]
others = [node for node in fleet.nodes if node not in zone]
keys, confirmed, is_over = keys_by_shard(SHARDS), {}, False


def write(key: str) -> None:
    while not is_over:
        if isinstance(reply := call(others[0], "INCR", key), int):
            confirmed[key] = reply
        time.sleep(0.1)


def missing() -> list[str]:
    replies = durable(others[0]).many([("GET", key) for key in keys])
    return [key for key, reply in zip(keys, replies) if is_refused(reply) or int(reply or 0) < confirmed[key]]


writers = [in_background(partial(write, key)) for key in keys]
need(until(lambda: len(confirmed) == SHARDS, 20), "the cluster took no writes")
if not CONTROL:
    inside, outside = (", ".join(map(address, nodes)) for nodes in (zone, others))
    rule = f"ip saddr {{ {inside} }} ip daddr {{ {outside} }} tcp dport {PORT + 10} drop"
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
time.sleep(25)
say("the holders of each shard's commits:", [shard["holders"] for shard in fleet.status()["shards"]])

fleet.switch_off(*zone)
is_over = True
heal()
for writer in writers:
    writer.join()
say(f"without nodes {zone}, {len(missing()) if not until(lambda: not missing(), 8) else 0} shards do not give their confirmed writes")
for node in zone:
    shutil.rmtree(f"{fleet.dir}/{node}")
fleet.start(*zone)
need(until(lambda: fleet.has_lost_a_shard() or fleet.healthy(0), 60), f"the replacements did not settle: {fleet.complaints()}")
gone = missing()
finish(gone, f"{len(gone)} of {SHARDS} shards have lost confirmed writes: {str(fleet.shard_problems()[:1])[-330:]}")
