"""On Debian or Ubuntu, a node that is listed by its host name tells the cluster that it is at 127.0.1.1. `status` says healthy, and no
gateway can use another node's shards.

Promise: `address` is how "others reach it".
Trigger: no fault. The config has host names and `listen = "0.0.0.0"`, and each /etc/hosts has the installer's usual line,
`127.0.1.1 HOSTNAME`. It has one copy. With two, or without `listen`, the cluster never serves, and nothing names the cause.

--control has each machine's real address in its /etc/hosts.
"""

import os
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, until
from rig.client import DURABLE, Client
from rig.cluster import Fleet
from rig.names import replace_file
from rig.processes import sh, spawn
from rig.slots import key_on

SHARDS = 6


def ip(node):
    return f"10.0.0.{node + 1}"


def hosts(own):
    return "127.0.0.1 localhost\n" + "".join(
        f"{'127.0.1.1' if node == own and not CONTROL else ip(node)} node{node}\n" for node in range(3)
    )


sh("ip link add lan up type bridge && ip address add 10.0.0.254/24 dev lan")
replace_file("/etc/hosts", hosts(None))
for name in "peer-secret", "password":
    Path(f"{TMP}/{name}").write_text(name)
    os.chmod(f"{TMP}/{name}", 0o600)
fleet = Fleet("fleet", 3, shards=SHARDS, copies=1, peer_secret_file=f"{TMP}/peer-secret", password_file=f"{TMP}/password")
fleet.nodes = {node: {"address": f"node{node}", "listen": "0.0.0.0"} for node in range(3)}
for node in range(3):
    machine = spawn(["unshare", "--net", "sleep", 200]).pid
    until(lambda: os.readlink(f"/proc/{machine}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.02)
    sh(
        f"ip link add to{node} up master lan type veth peer eth0 netns {machine} && "
        f"nsenter -t {machine} -n sh -c 'ip link set lo up && ip address add {ip(node)}/24 dev eth0 && ip link set eth0 up'"
    )
    Path(f"{TMP}/hosts-{node}").write_text(hosts(node))
    fleet.start(
        node,
        wrapper=[
            "nsenter",
            "-t",
            machine,
            "-n",
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {TMP}/hosts-{node} /etc/hosts && exec "$@"',
            "sh",
        ],
    )


def confirmed(node):
    try:
        replies = Client(DURABLE, ip(node)).many([("AUTH", "password")] + [("INCR", key_on(shard, SHARDS)) for shard in range(SHARDS)])
    except OSError:
        return 0
    return sum(isinstance(reply, int) for reply in replies)


fleet.healthy(15)
if any(it.poll() is not None for it in fleet.running.values()) and fleet.log("127.0.1.1"):
    finish_timed(False, "a node refuses to start, and names the address")
for _ in range(2):
    serving = [confirmed(node) for node in range(3)]
status = fleet.status()
finish_timed(
    min(serving) < SHARDS,
    f"the gateways confirm writes on {serving} of {SHARDS} shards; healthy = {status['healthy']}, problems = {status.get('problems')}",
)
