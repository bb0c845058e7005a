"""A watch that a restart has cut off fails every new client's read-only transaction, long after its ten minutes.

Promise: "After ten minutes it fails only one more, whoever sends that" (docs/clients.md, on the cluster ports).

Trigger: an ioredis client has watched a key when the node restarts. An hour later, short-lived programs on its host, which never watch,
each read that key in a transaction. It needs faketime, for that hour.
With --control their transactions write.
"""

import shutil
import subprocess

from rig.case import CONTROL, finish, need, until
from rig.client import CLUSTER_DURABLE, address, call
from rig.cluster import start_fleet
from rig.processes import kill_tree, spawn


def program(body):
    client = f'new (require("ioredis").Cluster)([{{ host: "{address(0)}", port: {CLUSTER_DURABLE} }}]).on("error", () => {{}})'
    return ["node", "-e", f"(async (redis) => {{ {body} }})({client})"]


need(shutil.which("faketime"), "faketime is not installed")
fleet = start_fleet(1, 2)
watcher = spawn(program('await redis.watch("stock"); await redis.set("watching", 1)'))
need(until(lambda: call(0, "GET", "watching") == b"1", 20), "the key was not watched")
fleet.stop()
kill_tree(watcher)
need(fleet.start(wrapper=["faketime", "-m", "--exclude-monotonic", "-f", "+1h"]).healthy(), "the node did not come back")
transaction = f'redis.multi().{"incr" if CONTROL else "get"}("stock").exec()'
report = program(f'console.log(await {transaction}.then(() => "ran", (error) => error.message.slice(0, 9))); process.exit()')
outcomes = [subprocess.run(report, capture_output=True, text=True, timeout=30, check=True).stdout.strip() for _ in range(5)]
finish(outcomes.count("EXECABORT") > 1, f"an hour after the watch, five transactions gave {outcomes}")
