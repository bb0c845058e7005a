"""Given the documented cluster port, `redis-cli --cluster check` crashes, and `--cluster call ... DBSIZE` counts each key twice.

Promise: P85 (these ports speak Redis Cluster's protocol).
Trigger: plain use, with any node's port P+6 or P+7 as the address.

It needs redis-cli. With --control the tool is given a worker's own port.
"""

import subprocess

from rig.case import CONTROL, finish
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_up
from rig.slots import owners

start_up("--nodes", 2)
host, port = owners(["key"])["key"] if CONTROL else (address(0), CLUSTER_DURABLE)
Client(DURABLE, address(0)).many([["SET", n, 1] for n in range(100)])


def tool(verb, *args):
    return subprocess.run(
        ["redis-cli", "--cluster", verb, f"{host}:{port}", *args], capture_output=True, text=True, timeout=30, check=False
    )


status = tool("check").returncode
keys = sum(int(line.split()[-1]) for line in tool("call", "DBSIZE").stdout.splitlines()[1:])
finish(status != 0, f"`check` ended with status {status}, and `call DBSIZE` counted {keys} of 100 keys")
