"""More of the operations guide: relays that are stranded, the metrics, the tuning, and what `up` remembers."""

import os
import re
import select
import shutil
import signal
import time
import urllib.request
from unittest import mock

from cluster import Disk, host, send_signal, until
from letter import A, B, rule, same, tidemark, worker_of
from relays import commits, marking, strand_relays


def on_disks(cluster):
    """Starts the cluster anew with a disk for each node. Returns the one that has the shard of `A`."""
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(cluster.nodes)]
    return disks[cluster.start().status()["shards"][0]["node"]]


def metrics(cluster, *names):
    """Each name's sum over its labels."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = direct.open(f"http://{host(0)}:{cluster.port + 2}/metrics", timeout=10).read().decode()
    return [sum(map(float, re.findall(rf"^tidemark_{name}(?:{{.*}})? (\S+)$", text, re.M))) for name in names]


@rule(shards=12, nodes=4, workers=12, relay_above=4)
def commits_go_on_when_no_relay_reaches_the_coordinator(cluster):
    cluster.stop()
    with mock.patch.dict(os.environ, marking(f"{cluster.dir}-marker.so")):
        before = cluster.start().wait_healthy()["worldline"]
    time.sleep(2)
    assert commits(cluster)
    strand_relays(cluster)
    time.sleep(2)
    same((commits(cluster), cluster.wait_healthy()["worldline"]), (True, before))


@rule(nodes=2)
def the_metrics_count_a_rollback_and_just_what_it_lost(cluster):
    disk = on_disks(cluster)
    c = cluster.connect()
    same([c.call("INCR", key) for key in (A, B)] + [c.call("SESSION", "WAIT", 5000)], [1, 1, 2])
    names = ["healthy", "rollbacks_total", "lost_operations_total", "shard_undone_operations_total", "shard_keys", "shard_serving"]
    until(lambda: metrics(cluster, *names) == [1, 0, 0, 0, 2, 4], 5, "the metrics of a calm cluster")
    victim = worker_of(cluster, 0)
    disk.freeze()
    try:
        same([c.call("INCR", key) for key in (A, A, A, B, f"{B}new")], [2, 3, 4, 2, 1])
        send_signal([victim], signal.SIGKILL)
    finally:
        disk.thaw()
    assert c.call("SESSION", "WAIT", 10_000).text.endswith("kept=2 issued=7")
    cluster.wait_healthy()
    time.sleep(2)
    same(metrics(cluster, *names), [1, 1, 5, 2, 2, 4])
    cluster.stop()
    cluster.start()
    until(lambda: metrics(cluster, "healthy", "rollbacks_total") == [1, 1], 5, "the count of rollbacks to outlive a restart")


@rule(nodes=2, evict_stalled_ms=0, op_timeout_ms=20_000)
def without_eviction_a_stalled_disk_holds_requests_and_loses_none(cluster):
    disk = on_disks(cluster)
    c = cluster.connect()
    disk.freeze()
    try:
        same([c.call("INCR", A), c.call("INCR", B), c.call("SESSION", "WAIT", 6000)], [1, 1, 0])
        c.send(("INCR", B))
        assert not select.select([c.socket], [], [], 1)[0], "a session was answered beyond the bound on loss"
    finally:
        disk.thaw()
    same([c.read(), c.call("SESSION", "WAIT", 5000), cluster.wait_healthy()["worldline"]], [2, 3, 1])


@rule(nodes=2, lease_ms=4000)
def a_longer_lease_rides_out_a_longer_pause(cluster):
    c, victims = cluster.connect(), cluster.pids(node=1)
    same([c.call("INCR", A), c.call("INCR", B)], [1, 1])
    send_signal(victims, signal.SIGSTOP)
    time.sleep(2.5)
    send_signal(victims, signal.SIGCONT)
    same([c.call("INCR", B), c.call("SESSION", "WAIT", 5000), cluster.wait_healthy()["worldline"]], [2, 3, 1])


@rule(nodes=3, copies=2, workers=3)
def up_remembers_its_shape_and_refuses_another(cluster):
    c = cluster.connect()
    same([c.call("SET", A, 1), c.call("SESSION", "WAIT", 5000), cluster.stop()], ["OK", 1, 0])
    for flags in ["--shards 5", "--nodes 4 --workers 4", "--copies 1", "--etcd http://127.0.0.50:2379"]:
        done = tidemark(cluster, "up", "--dir", cluster.dir, *flags.split())
        assert done.returncode > 0 and done.stderr and "panicked" not in done.stderr, done
    cluster.flags = dict(workers=3)
    status = cluster.start().wait_healthy()
    same(([len(shard["copies"]) for shard in status["shards"]], cluster.connect(2).call("GET", A)), ([3] * 4, "1"))
