"""A clean stop while no coordinator can lead loses the last writes that were answered.

Promise: P52 (a clean stop of a node, or of the whole cluster, loses nothing that was answered).
Trigger: under a stream of writes, etcd or the only coordinator is paused. Every node is then stopped, and started again.

It plays four shapes: `up` with etcd, two nodes with one copy and etcd, and three nodes whose one coordinator dies, with
one copy and with two. The nodes are stopped in turn. Each has a token whose last write no leader saw.
"""

import shutil
import signal
import time
from collections.abc import Callable

from rig.case import TMP, finish, need, say
from rig.client import PORT, Client, address, is_refused
from rig.cluster import Cluster, Fleet, start
from rig.processes import signal_all
from rig.servers import Etcd

KEYS = [f"gold:{n}" for n in range(16)]
losses: list[str] = []


def play(shape: str, host: str, stall: Callable[[], object], restart: Callable[[], object]) -> None:
    """One session goes round the shards, so each write depends on another shard's."""
    client, answered = Client(PORT, host), dict.fromkeys(KEYS, 0)
    token = client("SESSION", "NEW")

    def go_round() -> None:
        nonlocal token
        for key in KEYS:
            reply = client("SESSION", "DO", token, "INCR", key)
            need(isinstance(reply, list) and not is_refused(reply[1]), f"{shape}: a write got {reply}")
            token, answered[key] = reply

    go_round()
    need(client("SESSION", "WAIT", 30_000, token) == len(KEYS), f"{shape}: the first writes did not commit")
    stall()
    # The witnesses may take one more commit without etcd.
    Client(PORT + 4, host)("INCR", "spare")
    time.sleep(0.3)
    go_round()
    restart()

    client = Client(PORT, host)
    told, values = client("SESSION", "WAIT", 30_000, token), [int(Client(PORT + 5, host)("GET", key)) for key in KEYS]
    need(not str(told).startswith("TRYAGAIN"), f"{shape}: the wait timed out")
    say(f"{shape}: the token is told {told}, and the keys add up to {sum(values)}")
    if told != 2 * len(KEYS) or values != list(answered.values()):
        losses.append(shape)


def under_up() -> None:
    etcd = Etcd().start()
    cluster = start(Cluster("up", "--shards", 4, "--workers", 2, "--etcd", etcd.url, "--lease-ms", 3000))

    def restart() -> None:
        cluster.stop()
        etcd.kill()
        etcd.start()
        start(cluster)

    play("up", "127.0.0.1", lambda: etcd.process.send_signal(signal.SIGSTOP), restart)
    cluster.kill()
    etcd.kill()
    shutil.rmtree(f"{TMP}/etcd")


def as_nodes(count: int, copies: int, etcd: Etcd | None) -> None:
    name = f"{count}-nodes-{copies}-copies"
    fleet = Fleet(name, count, {"lease_ms": 3000}, shards=6, copies=copies, etcd=[etcd.url] if etcd else None).start()
    need(fleet.healthy(60), f"{name}: the cluster did not start")
    paused = [etcd.process.pid] if etcd else [pid for node in fleet.nodes for pid in fleet.pids(node, "coordinator")]

    def restart() -> None:
        for node in reversed(fleet.nodes):
            if node == 0 and not etcd:
                # A supervisor wakes its processes as it stops, so this one must find that it cannot lead.
                signal_all(paused, signal.SIGKILL)
            fleet.stop(node)
        if etcd:
            etcd.kill()
            etcd.start()
        need(fleet.start().healthy(60), f"{name}: the cluster did not start again")

    play(name, address(0), lambda: signal_all(paused, signal.SIGSTOP), restart)
    fleet.kill()
    if etcd:
        etcd.kill()


under_up()
as_nodes(2, 1, Etcd().start())
as_nodes(3, 1, None)
as_nodes(3, 2, None)
finish(losses, f"answered writes were lost in these shapes: {losses}")
