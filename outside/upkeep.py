"""More of the operations guide: relays that are stranded, nodes and coordinators that go, the metrics, the tuning, wrong clocks, and TLS to etcd."""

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

from cluster import Cluster, Disk, Etcd, certify, drop, host, kill, send_signal, sh, until
from expiry import AN_HOUR_BEHIND
from faults import EVERYONE
from guide import PASSWORD, SECRETS, configure, start_node
from letter import A, B, rule, same, tidemark, worker_of
from record import tags_of
from relays import commits, marking, strand_relays
from resp import code


def on_disks(cluster):
    """Starts the cluster anew with a disk for each node. Returns the one that has the shard of `A`."""
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(cluster.nodes)]
    return disks[cluster.start().status()["shards"][0]["node"]]


def rewrite(machines, old, new):
    with open(machines.path) as file:
        config = file.read()
    assert old in config
    with open(machines.path, "w") as file:
        file.write(config.replace(old, new))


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


@rule(shards=64, nodes=4, workers=64, copies=2, relay_above=4)
def a_lost_machine_costs_one_rollback_however_many_workers_it_had(cluster):
    # A machine that is lost twice is sick, and must be well for 40 s before it gets a shard.
    for node, sick_s in ((1, 0), (2, 0), (1, 40), (2, 40)):
        cluster.wait_healthy()
        time.sleep(2)
        before = cluster.wait_healthy()
        assert commits(cluster) and any(shard["node"] == node for shard in before["shards"])
        drop(([host(node)], EVERYONE), (EVERYONE, [host(node)]))
        until(lambda: commits(cluster), 30, "every shard to commit without the machine")
        same(cluster.status()["worldline"], before["worldline"] + 1)
        drop()
        until(lambda: any(shard["node"] == node for shard in cluster.status()["shards"]), sick_s + 30, "a shard to come back")


@rule()
def a_coordinator_is_moved_with_no_rollback(cluster):
    """The one that leads is moved. The new one must then be able to lead alone."""
    settings = f"{SECRETS}etcd = {Etcd.URLS.split(',')}\n"
    old, new = configure(cluster, "old", 4, settings), configure(cluster, "new", 4, settings)
    with ExitStack() as stack:
        etcd = Etcd(f"{cluster.dir}-old")
        for member in range(3):
            stack.callback(etcd.stop, member)
        nodes = [start_node(stack, old, node) for node in range(4)]
        leader, tags = old.wait_healthy()["leader"], tags_of(old)
        for node, runs_one in [(leader, "false"), (3, "true")]:
            rewrite(new, f"id = {node}\n", f"id = {node}\ncoordinator = {runs_one}\n")
        stayers, token = sorted({0, 1, 2} - {leader}), old.connect().call("SESSION", "NEW")
        for count, node in enumerate([leader, *stayers, 3], 1):
            c = old.connect()
            for tag in tags:
                token, reply = c.call("SESSION", "DO", token, "INCR", tag)
                same(reply, count)
            nodes[node].terminate()
            same(nodes[node].wait(30), 0)
            nodes[node] = start_node(stack, new, node)
            until(lambda: any(p["node"] == node and p["role"] == "gateway" for p in new.wait_healthy()["processes"]), 30, "the node")
        coordinators = {p["node"]: p["pid"] for p in new.wait_healthy()["processes"] if p["role"] == "coordinator"}
        same((sorted(coordinators), new.status()["worldline"]), ([*stayers, 3], 1))
        send_signal([coordinators[node] for node in stayers], signal.SIGSTOP)
        stack.callback(send_signal, coordinators.values(), signal.SIGCONT)
        until(lambda: commits(new), 10, "the new coordinator to lead")
        same(new.connect().call("SESSION", "WAIT", 5000, token), 4 * len(tags))


@rule()
def a_removed_node_leaves_status_and_its_id_stays_drained(cluster):
    machines, without = configure(cluster, "four", 4), configure(cluster, "without", 4)
    rewrite(without, f'[[node]]\nid = 1\naddress = "{host(1)}"\n', "")
    holders = lambda: {node for shard in machines.status()["shards"] for node in [shard["node"], *shard["copies"]]}

    def is_forgotten():
        status, text = without.wait_healthy(), tidemark(cluster, "status", "--config", without.path).stdout
        return not (status["draining"] or re.search("drain|node.1", text) or any(p["node"] == 1 for p in status["processes"]))

    with ExitStack() as stack:
        nodes = [start_node(stack, machines, node) for node in range(4)]
        machines.wait_healthy()
        until(lambda: 3 in holders(), 30, "a shard to move to the fourth node")
        c, tags = machines.connect(), tags_of(machines)
        same([c.call("INCR", tag) for tag in tags], [1] * 8)
        same((tidemark(cluster, "drain", 1, "--config", machines.path).returncode, holders()), (0, {0, 2, 3}))
        time.sleep(6)
        same(machines.status()["draining"], [1])
        nodes[1].terminate()
        same(nodes[1].wait(30), 0)
        until(is_forgotten, 8, "`status` to stop listing a node that stopped")
        kill([p["pid"] for p in without.status()["processes"] if p["role"] == "coordinator"])
        until(is_forgotten, 8, "a new coordinator to stop listing it too")
        shutil.rmtree(f"{cluster.dir}-data/node-1")
        start_node(stack, machines, 1)
        until(lambda: machines.status()["draining"] == [1], 10, "a new machine with its id to be listed as draining")
        time.sleep(3)
        same(holders(), {0, 2, 3})
        same(tidemark(cluster, "drain", 1, "--undo", "--config", machines.path).returncode, 0)
        until(lambda: 1 in holders(), 30, "a shard to move to the new machine")
        same(([c.call("INCR", tag) for tag in tags], machines.wait_healthy()["worldline"]), ([2] * 8, 1))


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
    assert " kept=2 issued=7 " in c.call("SESSION", "WAIT", 10_000).text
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
    rewrite(machines, host(0), "10.9.0.1")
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
