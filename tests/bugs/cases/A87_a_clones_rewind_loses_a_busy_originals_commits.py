"""Promise: committed is for ever (P1, P18), and `rewind` refuses while a node runs.

Trigger: as in A87_a_clones_rewind_rewrites_the_running_originals_record.py, but the live cluster's 1,500 shards are busy, so that etcd
often has only a note that the witnesses are ahead. `rewind`, with a config that has other addresses and directories but the same `etcd`
and `name`, takes the running cluster back to etcd's record. It is tried until it comes at such a moment, and wins its race with the live
leader. The word `rewind` is typed after a warning of later changes, which an operator takes to be about the copy. In the control the
copy has another `name`.
"""

import os
import random
import signal
import subprocess
import threading
import time

from rig.case import BIN, CONTROL, finish, need, no_scene, say
from rig.client import Err, address, durable, settled
from rig.cluster import Fleet
from rig.processes import spawn
from rig.servers import Etcd
from rig.slots import slot

SHARDS, etcd = 1500, Etcd().start()
keys = list({slot(f"k{n}") * SHARDS // 16384: f"k{n}" for n in range(4 * SHARDS)}.values())
fleet = Fleet("live", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url]).start()
need(fleet.healthy(90), "the cluster did not start")
confirmed, is_running = dict.fromkeys(keys, 0), True


def count():
    client = durable(1)
    for _ in range(20000):
        some = random.sample(keys, len(keys))
        for key, reply in zip(some, client.many([("INCR", key) for key in some])):
            confirmed[key] += isinstance(reply, int)
        if not is_running:
            return
        time.sleep(0.1)


writer = threading.Thread(target=count, daemon=True)
writer.start()
time.sleep(3)

clone = Fleet("clone", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url], **({"name": "staging"} if CONTROL else {}))
for node in range(3):
    clone.nodes[node]["address"] = address(20 + node)
clone.write_config()


def rewind():
    """Types the word only at a moment when etcd is behind the witnesses. With --yes, that is a matter of chance."""
    command = spawn(
        [BIN, "rewind", "--config", clone.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    plan = command.stdout.readline() + command.stdout.readline()
    if "went on" in plan:
        command.stdin.write("rewind\n")
    command.stdin.close()
    words = plan + command.stdout.read()
    return command.wait(), words


for attempt in range(1, 301):
    code, words = rewind()
    if code == 0 or "The store ends" not in words:
        break
else:
    no_scene("the live leader won every race, or etcd was never behind: " + words[-200:])
say(f"rewind, at attempt {attempt}:", words.splitlines()[1:2], words.splitlines()[-1][:200])
time.sleep(1)
is_running = False
writer.join(15)
say("the original is healthy:", fleet.healthy(80), str(fleet.complaints())[:300])
os.kill(fleet.pids(0, "gateway")[0], signal.SIGKILL)
need(not isinstance(settled(0, "DBSIZE", seconds=15), Err), "a restarted gateway does not serve")
client = durable(0)
values = [value for at in range(0, len(keys), 200) for value in client.many([("GET", key) for key in keys[at : at + 200]])]
need(not any(isinstance(it, Err) for it in values), "a read failed")
lost = sum(max(0, confirmed[key] - int(value or 0)) for key, value in zip(keys, values))
finish(lost > 0, f"rewind exited with {code}, and {lost} of the original's {sum(confirmed.values())} confirmed writes are missing")
