"""More of the operations guide: relays that are stranded, the metrics, the tuning, wrong clocks, and TLS to etcd."""

import os
import re
import select
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from unittest import mock

from cluster import Cluster, Disk, certify, host, send_signal, sh, until
from expiry import AN_HOUR_BEHIND
from guide import PASSWORD, configure, start_node
from letter import A, B, rule, same, tidemark, worker_of
from relays import commits, marking, strand_relays
from resp import code


def on_disks(cluster):
    """Starts the cluster anew with a disk for each node. Returns the one that has the shard of `A`."""
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(cluster.nodes)]
    return disks[cluster.start().status()["shards"][0]["node"]]


def fetch(url, token=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read().decode()


def metrics(cluster, *names):
    """Each name's sum over its labels."""
    _, text = fetch(f"http://{host(0)}:{cluster.port + 2}/metrics")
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


@rule(session_ttl=3)
def a_clock_that_is_wrong_by_more_than_a_tokens_life_never_debits_twice(cluster):
    """A token expires, and its receipt may go. Then the clock goes back an hour, on by two, and back again."""
    c = cluster.connect()
    token = c.call("SESSION", "NEW")
    same(c.call("SET", A, 10), "OK")
    same([c.call("SESSION", verb, token, "DEBIT", A, 1)[1] for verb in ("DO", "RETRY")], [9, 9])
    for _ in range(12):
        c.call("SESSION", "DO", c.call("SESSION", "NEW"), "INCR", f"{A}busy")
        time.sleep(0.5)
    same(code(c.call("SESSION", "RETRY", token, "DEBIT", A, 1)), "BADTOKEN")
    for number, shift in enumerate(["-= 3600", "+= 3600", "-= 3600"]):
        cluster.stop()
        library = f"{cluster.dir}-clock-{number}.so"
        sh("cc", "-shared", "-fPIC", "-xc", "-o", library, "-", input=AN_HOUR_BEHIND.replace("-= 3600", shift), text=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=library):
            c = cluster.start().connect()
        assert abs(int(c.call("TIME")[0]) - time.time()) > 3500, "the clock did not move"
        for verb in ("RETRY", "DO"):
            reply = c.call("SESSION", verb, token, "DEBIT", A, 1)
            assert code(reply) == "BADTOKEN" or not code(reply) and reply[1] == 9, reply
        same([c.call("GET", A), c.call("SESSION", "WAIT", 5000)], ["9", 1])


@rule()
def beyond_loopback_the_metrics_need_their_token_which_opens_nothing_else(cluster):
    machines = configure(cluster, "open", 3)
    with open(machines.path) as file:
        config = file.read()
    with open(machines.path, "w") as file:
        file.write(config.replace(host(0), "10.9.0.1"))
    sh("ip", "address", "add", "10.9.0.1/32", "dev", "lo")
    with ExitStack() as stack:
        stack.callback(sh, "ip", "address", "delete", "10.9.0.1/32", "dev", "lo")
        for node in range(3):
            start_node(stack, machines, node)
        machines.wait_healthy()
        token = tidemark(cluster, "metrics-token", "--config", machines.path).stdout.strip()
        for offered in (None, PASSWORD, token[:-1], token):
            status, text = fetch("http://10.9.0.1:9002/metrics", offered)
            same((status == 200, "tidemark_healthy" in text), (offered == token,) * 2)
        assert code(machines.connect(1).call("AUTH", token))


@rule()
def the_store_is_reached_by_tls_and_only_under_its_own_authority(cluster):
    ours, theirs, url = certify(f"{cluster.dir}-ours"), certify(f"{cluster.dir}-theirs"), "https://127.0.0.1:2379"
    for name, keys in [("theirs", theirs), ("ours", ours)]:
        # It admits our certificate either way, so it is Tidemark that must refuse.
        command = ["etcd", f"--data-dir={cluster.dir}-etcd-{name}", f"--listen-client-urls={url}", f"--advertise-client-urls={url}",
                   f"--cert-file={keys['tls_cert']}", f"--key-file={keys['tls_key']}", "--client-cert-auth",
                   f"--trusted-ca-file={ours['tls_ca']}"]
        secure = Cluster(cluster.binary, f"{cluster.dir}-under-{name}", shards=4, workers=2, port=9000, etcd=url, **ours)
        with ExitStack() as stack:
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
            stack.callback(secure.destroy)
            if keys is theirs:
                secure.launch()
                time.sleep(5)
                same(secure.status()["shards"], [])
                continue
            c = secure.start().connect()
            same([c.call("SET", A, 1), c.call("SESSION", "WAIT", 5000)], ["OK", 1])
            secure.destroy()
            same(secure.start().connect().call("GET", A), "1")
