"""With two machines, one copy and etcd, restoring the machine that has etcd silently drops a confirmed write from the other machine's sound
disk.

Promises: P54 (contract.md: "If the coordinator's store comes back older than anything that was announced, the cluster repairs it, or
refuses to serve and says why") and P1. The stated limit is for *most* witnesses going back, and here it is one of two.

Trigger: machine 0 runs node 0 and a one-member etcd, and is snapshotted. A write to a shard of node 1 is confirmed just as the power
fails, machine 1's a moment before machine 0's. To hit that moment, etcd is paused for 0.1 s. Machine 0 comes back from its snapshot,
and machine 1 with its own disk. With --control machine 0 has its own disk too.
"""

import os
import shutil
import signal
import subprocess
import time

from rig.case import CONTROL, TMP, finish, need
from rig.client import DURABLE, Client, Err, address, call
from rig.machines import Machines
from rig.slots import keys_by_shard

machines = Machines(2, members=(0,), shards=2, copies=1)
machines.nodes[1]["coordinator"] = False
need(machines.switch_on().healthy(40), "the cluster did not start")
key = keys_by_shard(2)[next(shard["id"] for shard in machines.status()["shards"] if shard["node"] == 1)]
machines.stop()
machines.kill_etcd()
subprocess.run(["cp", "-a", "--sparse=always", f"{machines.dir}/0", f"{TMP}/snapshot"], check=True)
need(machines.switch_on().healthy(40), "the cluster did not start again")
need(call(0, "SET", key, "old") == "OK", "the cluster took no writes")
time.sleep(1)
changes = len(machines.log("witnesses of the store are now"))

client, etcd, second = Client(DURABLE, address(0), 0.5), machines.members[0].pid, machines.processes(1)
os.kill(etcd, signal.SIGSTOP)
client.send(["SET", key, "confirmed"])
time.sleep(0.1)
for pid in second:
    os.kill(pid, signal.SIGSTOP)
os.kill(etcd, signal.SIGCONT)
try:
    reply = client.read()
except OSError:
    reply = None
machines.switch_off(0, 1)
if reply != "OK":
    finish(False, "the write was not confirmed without the second witness")
need(len(machines.log("witnesses of the store are now")) == changes, "node 1 was no longer a witness")

if not CONTROL:
    shutil.rmtree(f"{machines.dir}/0")
    os.rename(f"{TMP}/snapshot", f"{machines.dir}/0")
is_healthy, value = machines.switch_on().healthy(30), call(1, "GET", key)
finish(
    value != b"confirmed" and not isinstance(value, Err),
    f"the durable port confirmed b'confirmed' and now gives {value}, and status says "
    + ("healthy" if is_healthy else str(machines.complaints()[-1:])),
)
