"""When one machine goes back to a snapshot, a machine whose disk was replaced long before vouches for it, and the whole cluster silently
goes back too.

Promises: P54 (contract.md: "An old store loses nothing ... With two copies it repairs the store by itself once every node is reachable,
even if one node's disk went back too"), P17, P18 and P1. Only one disk changes at a time, with `healthy` in between.

Trigger: ten machines with two copies and no etcd.
1. They are stopped one after another, the coordinator's last, and its disk is snapshotted. They are started again.
2. The disk of the machine that stopped last but one dies, and is replaced as recovery.md says. The cluster becomes healthy.
3. Writes are confirmed on every shard.
4. All lose power. The coordinator's machine comes back from its snapshot, and the other nine with their newest disks.
With --control step 2 is left out.
"""

import os
import shutil
import subprocess
import time

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import DURABLE, Client, Err, address
from rig.machines import Machines
from rig.slots import keys_by_shard

NODES, SHARDS = 10, 20
machines = Machines(NODES, members=(), shards=SHARDS, copies=2).start()
keys = keys_by_shard(SHARDS)


def be_healthy(when):
    need(machines.healthy(40), f"the cluster was not healthy {when}")


def write(value):
    need(Client(DURABLE, address(2)).many([("SET", key, value) for key in keys]) == ["OK"] * SHARDS, "the cluster took no writes")


def read():
    try:
        return Client(DURABLE, address(2)).many([("GET", key) for key in keys])
    except OSError as error:
        return [Err(error)] * SHARDS


be_healthy("at first")
write("old")
for node in reversed(range(NODES)):
    machines.stop(node)
subprocess.run(["cp", "-a", f"{machines.dir}/0", f"{TMP}/snapshot"], check=True)
say("stopped in turn, and snapshotted machine 0;", machines.log("witnesses of the store are now")[-1].split("INFO ")[1])
machines.start()
be_healthy("after the stop")
time.sleep(1)

if not CONTROL:
    machines.kill(1)
    shutil.rmtree(f"{machines.dir}/1")
    time.sleep(3)
    machines.start(1)
    be_healthy("with the new disk")
    say("machine 1 has a new disk, and the cluster is healthy")
write("confirmed")
time.sleep(2)
be_healthy("before the blackout")

machines.switch_off(*range(NODES))
shutil.rmtree(f"{machines.dir}/0")
os.rename(f"{TMP}/snapshot", f"{machines.dir}/0")
machines.start(*range(1, NODES))
time.sleep(1)
machines.start(0)
is_healthy, values = machines.healthy(30), read()
lost = sum(value != b"confirmed" and not isinstance(value, Err) for value in values)
finish(
    lost > 0,
    f"{lost} of {SHARDS} confirmed writes were replaced by older values, {values.count(b'confirmed')} were kept, and status says "
    + ("healthy" if is_healthy else str(machines.complaints()[-1:])),
)
