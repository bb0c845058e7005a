"""P59: a backup has all that was committed before the command began.

Trigger: a machine that the config still lists is stopped, and joins a new cluster that has another `name` and the same secrets, or none.
The old cluster serves from its other nodes. `backup` with the old config exits 0, and holds none of the old cluster's keys.

With `--control` the machine is stopped, and not reused.
"""

import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import address, answered
from rig.cluster import Fleet
from rig.servers import Etcd

url = Etcd().start().url
old = Fleet("old", 4, shards=4, etcd=[url], name="old").start()
new = Fleet("new", 1, shards=4, etcd=[url], name="new")
new.nodes = {0: {"address": address(20)}}
new.start()
need(old.healthy(60) and new.healthy(60), "the clusters did not start")
need(old.client().many([("SET", f"gold:{n}", n) for n in range(100)]) == ["OK"] * 100, "the writes failed")
need(old.run("drain", 0)[0] == 0, "the drain failed")
old.stop(0)
if not CONTROL:
    new.nodes[1] = {"address": address(0), "coordinator": False}
    new.start(1)
    need(until(lambda: new.shards_on(1), 60), "the machine did not join the new cluster")
time.sleep(6)
need(old.client(1)("DBSIZE") == 100, "the old cluster does not serve")
code, words = old.run("backup", f"{TMP}/backup")
need(code == 0, f"the backup was refused: {words}")
need(new.run("restore", f"{TMP}/backup")[0] == 0, "the restore failed")
keys = answered(new.client()("DBSIZE"))
finish(keys != 100, f"the backup of a cluster with 100 keys succeeded, and holds {keys}")
