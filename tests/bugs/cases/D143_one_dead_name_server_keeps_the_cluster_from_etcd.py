"""If etcd is given by name and the first of two name servers is down, a 0.3 s pause of etcd stops every shard for good.

Promise: P20 and the contract's "Progress" (every shard has a copy, and the store and its witnesses work), P51.
docs/configuration.md says that a node "resolves its names when it starts".
Trigger: one name server of two is lost, and etcd later takes over 150 ms for one answer. Every name still resolves,
after the C library's default of 5 s.

It has one copy. With --two-copies every shard stops for ten seconds, and the cluster then stays unhealthy, without etcd.
--control keeps both name servers up.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, need, no_scene, say, sys, until
from rig.client import durable
from rig.cluster import Fleet
from rig.names import NameServer, replace_file
from rig.processes import sh
from rig.servers import Etcd
from rig.slots import key_on

SHARDS, names = 6, {"etcd.example.test": "127.0.0.1"}
first, second = NameServer("127.0.0.53", names), NameServer("127.0.0.54", names)
replace_file("/etc/resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=SHARDS, copies=1 + ("--two-copies" in sys.argv), etcd=[f"http://etcd.example.test:{etcd.port}"]).start()
need(fleet.healthy(), "the cluster did not start")


def confirmed():
    return sum(isinstance(reply, int) for reply in durable(1).many([("INCR", key_on(shard, SHARDS)) for shard in range(SHARDS)]))


first.is_up = CONTROL
if "127.0.0.1" not in sh("getent ahosts etcd.example.test") or confirmed() != SHARDS:
    no_scene("it did not serve with the second name server")
etcd.process.send_signal(signal.SIGSTOP)
time.sleep(0.3)
etcd.process.send_signal(signal.SIGCONT)
paused = time.time()
time.sleep(1)
until(lambda: confirmed() == SHARDS, 60)
waited = time.time() - paused
is_healthy = fleet.healthy(max(0, paused + 45 - time.time()))
need(etcd.answers(), "etcd is down")
say(fleet.status()["problems"])
finish_timed(
    not is_healthy or waited > 30,
    f"{waited:.0f} s after etcd paused for 0.3 s, {confirmed()} of {SHARDS} shards confirm writes; "
    f"after {time.time() - paused:.0f} s, healthy = {is_healthy}",
)
