"""After a blackout, a cluster whose machines start three seconds before their name server stays down for good.

Promise: P20 (healthy within 30 s of the last fault, with no operator), P18's blackout.
Trigger: host names in the config, each machine's own name in its /etc/hosts, and a name server that the same power cut took.

--control has the name server back first.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene, say, until
from rig.client import address
from rig.cluster import confirmed_at
from rig.names import NamedFleet, NameServer, name_of, replace_file
from rig.network import heal, nft
from rig.servers import Etcd

SHARDS, names = 6, {name_of(node): address(node) for node in range(3)}
NameServer("127.0.0.53", names)
replace_file("/etc/resolv.conf", "nameserver 127.0.0.53\n")
fleet = NamedFleet("fleet", 3, shards=SHARDS, copies=2, etcd=[Etcd().start().url]).start()
if not fleet.healthy() or confirmed_at(0, SHARDS) != SHARDS:
    no_scene("the cluster did not start")
fleet.kill()
if not CONTROL:
    nft("table ip cut { chain in { type filter hook input priority 0; udp dport 53 reject; }; }")
fleet.start()
time.sleep(3)
heal()
back = time.time()


def is_healthy():
    for node, process in list(fleet.running.items()):
        if process.poll() is not None:
            fleet.start(node)  # as `Restart=always` does
    return fleet.status()["healthy"]


is_back = until(is_healthy, 45, 1)
say(fleet.status()["problems"], len(fleet.log("is now at")), "names were found again")
finish_timed(
    not is_back,
    f"{time.time() - back:.0f} s after the name server was back, healthy = {is_back}, "
    f"and {confirmed_at(0, SHARDS)} of {SHARDS} shards confirm writes",
)
