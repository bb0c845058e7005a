"""Promise: `rewind` refuses while a node runs, and no command overwrites what it was not asked to. A copy of a cluster never talks to its
original (P56). A token stays good, and `healthy` means that every shard serves.

Trigger: three nodes run with etcd. An operator copies node 0's directory for a staging cluster, gives the copy's config other addresses
and directories, and forgets `etcd` and `name`. The guide says "Start a copy that was made while the cluster ran: rewind it first" (but
also, "With etcd, restore a backup instead"). `rewind --yes` finds none of the copy's nodes running. Only a race with the live leader's
next write refuses it, so it is tried up to 40 times. The live cluster is then rewound: every gateway fails every command until it is
restarted, `status` says `healthy`, and every token is ended. The copy is never started. In the control the copy has another `name`.
"""

import random
import subprocess
import threading
import time

from rig.case import CONTROL, finish_timed, forbid, need, say
from rig.client import Err, address, call, durable, is_other, is_refused, is_unanswered
from rig.cluster import Fleet
from rig.servers import Etcd
from rig.slots import slot

SHARDS, etcd = 6, Etcd().start()
by_shard = {slot(f"k{n}") * SHARDS // 16384: f"k{n}" for n in range(30 * SHARDS)}
keys = list(by_shard.values())
fleet = Fleet("live", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
token = call(0, "SESSION", "DO", call(0, "SESSION", "NEW"), "SET", "gold", 1)[0]
confirmed, is_running = dict.fromkeys(keys, 0), True


def count():
    client = durable(1)
    for _ in range(5000):
        for key, reply in zip(keys, client.many([("INCR", key) for key in keys])):
            confirmed[key] += isinstance(reply, int)
        if not is_running:
            return
        time.sleep(0.3)


writer = threading.Thread(target=count, daemon=True)
writer.start()
time.sleep(3)

clone = Fleet("clone", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url], **({"name": "staging"} if CONTROL else {}))
for node in range(3):
    clone.nodes[node]["address"] = address(20 + node)
subprocess.run(["cp", "-a", f"{fleet.dir}/0", clone.dir], capture_output=True, check=False)
clone.write_config()
time.sleep(1)
for attempt in range(1, 41):
    code, words = clone.run("rewind", "--yes")
    if "just written" not in words:
        break
    time.sleep(random.random() / 5)
say(f"rewind, at attempt {attempt}:", words.splitlines()[1:2], words.splitlines()[-1][:200])
need("just written" not in words, "the live leader won every race")
time.sleep(2)
is_running = False
writer.join(10)
time.sleep(20)
is_healthy, reads = fleet.status()["healthy"], [call(node, "GET", "gold") for node in range(3)]
say(f"20 s later the original's healthy is {is_healthy}, and its gateways give {[str(it)[:8] for it in reads]}")
fleet.stop()
fleet.start().healthy(60)
values, info = durable(0).many([("GET", key) for key in keys]), call(0, "SESSION", "INFO", token)
lost = sum(max(0, confirmed[key] - (0 if isinstance(value, Err) else int(value or 0))) for key, value in zip(keys, values))
behind = [key for key, value in zip(keys, values) if not is_refused(value) and int(value or 0) < confirmed[key]]
forbid(behind or any(is_other(it, b"1") for it in reads), f"these keys lack confirmed writes: {behind}; the gateways gave {reads}")
forbid(is_refused(info) and not is_unanswered(info), f"after the rewind, the original's token gets {info}")
finish_timed(
    bool(lost) or isinstance(info, Err) or reads != [b"1"] * 3,
    f"rewind exited with {code}. {reads.count(b'1')} of the original's 3 gateways served. After its restart, "
    f"{lost} confirmed writes are missing, and its token gets {str(info)[:30]}",
)
