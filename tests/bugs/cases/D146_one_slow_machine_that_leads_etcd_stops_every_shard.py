"""One machine with a slow link stops every shard for as long as it is slow, if its member of etcd happens to lead etcd.

Promise: contract.md, "A sick machine loses its shards": with two copies, a machine that answers slowly is named by `status`,
and its shards go to the others within about ten seconds. Also a cluster with two copies can do without etcd.

Trigger: five machines as operations.md deploys them, with a member of etcd on each of the first three. Every packet to or from the
one whose member leads etcd is held for 250 ms. With --control it is one whose member follows.
"""

import fcntl
import json
import os
import struct
import subprocess
import time

from rig.case import CONTROL, TMP, finish_timed, need, say, sys, until
from rig.client import DURABLE, Client
from rig.cluster import Fleet
from rig.network import nft
from rig.processes import spawn
from rig.servers import etcd_command
from rig.slots import keys_by_shard

NODES, SHARDS, DELAY_MS = 5, 10, 250


def host(node):
    return f"10.0.{node}.2"


def sh(line, *wrapper):
    subprocess.run([*wrapper, "sh", "-ec", line], check=True)


# Each machine has a network namespace, and this one routes between them.
sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
inside = {}
for node in range(NODES):
    holder = spawn(["unshare", "--net", "sleep", 600])
    need(until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.01), "no namespace")
    inside[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    sh(f"ip link add m{node} type veth peer name eth0 netns {holder.pid}; ip addr add 10.0.{node}.1/24 dev m{node}; ip link set m{node} up")
    sh(
        f"ip link set lo up; ip addr add {host(node)}/24 dev eth0; ip link set eth0 up; ip route add default via 10.0.{node}.1",
        *inside[node],
    )
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"slow", 0x1001))
sh("ip link set slow txqueuelen 20000 up; ip route add default dev slow table 100; ip rule add pref 10 fwmark 1 lookup 100")
spawn([sys.executable, "-B", "-m", "rig.delay", tun, DELAY_MS / 1000], pass_fds=[tun])

for name in ("peer-secret", "password"):
    with open(os.open(f"{TMP}/{name}", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(name * 8)
urls = [f"http://{host(node)}" for node in range(3)]
for node in range(3):
    spawn(inside[node] + etcd_command(node, {member: host(member) for member in range(3)}, f"{TMP}/etcd-{node}"), f"{TMP}/etcd-{node}.out")
fleet = Fleet(
    "fleet", NODES, shards=SHARDS, copies=2, etcd=[url + ":2379" for url in urls], peer_secret_file="peer-secret", password_file="password"
)
for node in range(NODES):
    fleet.nodes[node]["address"] = host(node)
for node in range(NODES):
    fleet.start(node, wrapper=inside[node])
need(fleet.healthy(40), "the cluster did not start")


def leads_etcd(node):
    done = subprocess.run(
        ["etcdctl", "--endpoints", urls[node] + ":2379", "endpoint", "status", "-w", "json"],
        capture_output=True,
        env={"PATH": os.environ["PATH"], "ETCDCTL_API": "3"},
        check=False,
    )
    status = json.loads(done.stdout)[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


def confirmed():
    """How many shards confirm a write, through the gateway of a sound machine."""
    client = Client(DURABLE, host(NODES - 1), 15)
    client("AUTH", "password" * 8)
    return client.many([("SET", key, 1) for key in keys_by_shard(SHARDS)]).count("OK")


need(confirmed() == SHARDS, "the cluster took no writes")
slow = next(node for node in range(3) if leads_etcd(node) != CONTROL)
say(
    f"the coordinator of node {fleet.status()['leader']} leads; node {slow}, whose member",
    "follows" if CONTROL else "leads",
    "etcd, becomes slow",
)
machines = ", ".join(map(host, range(NODES)))
nft(
    f"table ip cut "
    f"{{ chain slow {{ type filter hook prerouting priority 0; iifname slow accept; ip saddr {host(slow)} ip daddr {{ {machines} }} meta mark set 1; "
    f"ip daddr {host(slow)} meta mark set 1; }}; }}"
)
began, counts = time.time(), []
while time.time() < began + 60:
    count, at = confirmed(), time.time() - began
    if at > 30:
        counts.append(count)
    time.sleep(1)
status = fleet.status()
say("status: slow =", status.get("slow"), "healthy =", status["healthy"], (status.get("problems", []) + fleet.shard_problems())[:2])
for line in fleet.log("leading", "rolling back", "keeps pausing", "witnesses alone")[-8:]:
    say(line[:200])
finish_timed(
    2 * counts.count(SHARDS) < len(counts),
    f"from 30 to 60 s after one machine of five became slow, {sum(counts)} of {SHARDS * len(counts)} writes were confirmed",
)
