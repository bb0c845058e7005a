"""`restore --shards` also closes a cluster of another name, and leaves that closed if it is interrupted. Sibling of A109.

Promise: a command "passes over any [node] that has another `name`" (operations.md). An interrupted restore can be run again (P179).

Trigger: a coordinator's machine that the config still lists has died. Its address belongs to a cluster with another name and the
same secrets, or none. That node is down as the command starts, and is back before the operator has typed `accept`.
The restore is interrupted, and run again.

With --control that node is back before the command starts.
"""

import subprocess

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import address, call, settled
from rig.cluster import Fleet
from rig.processes import spawn
from rig.servers import Etcd
from rig.slots import tag_for

ours = Fleet("ours", 4, {"lease_ms": 2000}, shards=4, etcd=[Etcd().start().url], name="ours").start()
theirs = Fleet("theirs", 1, shards=4, name="theirs")
theirs.nodes[0]["address"] = address(20)
need(theirs.start().healthy(60) and ours.healthy(60), "the clusters did not start")
need(all(settled(0, "SET", f"{tag_for(1, 4)}{n}", b"x" * 2**20) == "OK" for n in range(50)), "the writes failed")
need(ours.run("backup", f"{TMP}/backup")[0] == 0, "the backup failed")
ours.lose(2)
theirs.stop()
theirs.nodes[0]["address"] = address(2)
watcher = Fleet("watcher", 4, **ours.settings)  # Its config lacks that address, so its `status` is always of our cluster.
del watcher.nodes[2]
watcher.write_config()
need(watcher.healthy(60), "our cluster did not mend itself")

command = ["restore", f"{TMP}/backup", "--shards", 1]
need(not CONTROL or theirs.start().healthy(60), "the other cluster did not restart")
restore = spawn([BIN, *command, "--config", ours.config], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need("will lose their keys" in need(restore.stdout, "no output").readline(), "the command did not ask")
need(CONTROL or theirs.start().healthy(60), "the other cluster did not restart")
print("accept", file=restore.stdin, flush=True)
need(until(lambda: "closed to clients" in str(watcher.status()), 30, 0), "the restore was not seen under way")
restore.kill()
need("closed to clients" in str(watcher.status()), "the restore was not interrupted")
need(ours.run(*command, "--yes")[0] == 0, "the second restore failed")
is_closed = not theirs.healthy(10) and "closed to clients" in str(theirs.status())
finish(is_closed, f"the other cluster gives {call(2, 'GET', 'gold')}, and has the problems {theirs.shard_problems()}")
