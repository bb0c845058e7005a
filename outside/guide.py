"""The operations guide read to the letter: secrets, probes, backups, and nodes that come and go."""

import glob
import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import ExitStack

from cluster import Cluster, host, kill, pause, send_signal, until
from letter import A, B, info, rule, same, tidemark, worker_of
from machines import Machines
from record import tags_of
from resp import Connection, code

PASSWORD, PEER_SECRET = "c0ffee" * 8, "decade" * 8
SECRETS = 'peer_secret_file = "peer-secret"\npassword_file = "password"\n'


def configure(cluster, name, nodes, settings=SECRETS, listen="", peer_secret=PEER_SECRET):
    """Writes a config for `tidemark node`s beside `cluster`. Configs of any name are for the same data."""
    directory = f"{cluster.dir}-{name}"
    os.makedirs(directory)
    config = f'shards = 8\nfounders = 3\nworkers = 1\nport = 9000\ndir = "{cluster.dir}-data"\n{settings}'
    config += "".join(f'[[node]]\nid = {n}\naddress = "{host(n)}"\n{listen}' for n in range(nodes))
    for file, text in [("tidemark.toml", config), ("password", PASSWORD), ("peer-secret", peer_secret)]:
        with open(f"{directory}/{file}", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as out:
            out.write(text)
    return Machines(cluster.binary, f"{directory}/tidemark.toml")


def start_node(stack, machines, node):
    with open(f"{machines.path}.log", "ab") as log:
        command = [machines.binary, "node", "--config", machines.path, "--id", str(node)]
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    stack.callback(process.kill)
    return process


def http_status(node, path):
    try:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return direct.open(f"http://{host(node)}:9002{path}", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


@rule()
def nothing_runs_without_its_secret_and_no_secret_is_shown(cluster):
    for name, flaw in [("none", dict(settings="")), ("alike", dict(peer_secret=PASSWORD))]:
        unsafe = configure(cluster, name, 3, listen='listen = "0.0.0.0"\n', **flaw)
        done = tidemark(cluster, "node", "--config", unsafe.path, "--id", 0)
        assert done.returncode > 0 and done.stderr and "panicked" not in done.stderr, done
    machines, impostor = configure(cluster, "real", 3), configure(cluster, "impostor", 4, peer_secret="f" * 48)
    with ExitStack() as stack:
        for node in range(3):
            start_node(stack, machines, node)
        machines.wait_healthy()
        token, stranger = machines.connect().call("SESSION", "NEW"), Connection(machines.addresses[0])
        same([code(stranger.call(*words)) for words in [("INCR", A), ("SESSION", "DO", token, "INCR", A)]], ["NOAUTH"] * 2)
        assert code(stranger.call("AUTH", PEER_SECRET))
        same((code(stranger.call("INCR", A)), machines.connect().call("GET", A)), ("NOAUTH", None))
        start_node(stack, impostor, 3)
        assert tidemark(cluster, "drain", 1, "--config", impostor.path).returncode > 0
        time.sleep(2)
        same((impostor.status()["shards"], {shard["node"] for shard in machines.status()["shards"]}), ([], {0, 1, 2}))
        paths = [f"/proc/{process['pid']}/{part}" for process in machines.status()["processes"] for part in ("cmdline", "environ")]
        for path in [*paths, f"{machines.path}.log", *glob.glob(f"{cluster.dir}-data/run/*")]:
            shown = open(path, errors="replace").read()
            assert PASSWORD not in shown and PEER_SECRET not in shown, path


@rule()
def a_node_is_added_and_another_removed_with_no_rollback(cluster):
    three, four = configure(cluster, "three", 3), configure(cluster, "four", 4)
    with ExitStack() as stack:
        nodes = [start_node(stack, three, node) for node in range(3)]
        three.wait_healthy()
        c, counts = three.connect(), iter(range(1, 1 << 30))

        def owners():
            count = next(counts)
            same([c.call("INCR", tag) for tag in tags_of(three)], [count] * 8)
            return {shard["node"] for shard in three.status()["shards"]}

        owners()
        start_node(stack, four, 3)
        until(lambda: 3 in owners(), 30, "a shard to move to the new node")
        same(tidemark(cluster, "drain", 1, "--config", four.path).returncode, 0)
        nodes[1].terminate()
        same((nodes[1].wait(30), owners()), (0, {0, 2, 3}))
        same((c.call("SESSION", "WAIT", 5000), three.wait_healthy()["worldline"]), (8 * (next(counts) - 1), 1))


@rule()
def health_is_the_clusters_and_life_is_the_nodes(cluster):
    machines = configure(cluster, "three", 3)
    with ExitStack() as stack:
        for node in range(3):
            start_node(stack, machines, node)
        coordinator = [p["pid"] for p in machines.wait_healthy()["processes"] if p["role"] == "coordinator"]
        same(len(coordinator), 1)
        until(lambda: http_status(1, "/health") == 200, 5, "/health")
        same([http_status(node, path) for node in (0, 1) for path in ("/live", "/metrics")], [200] * 4)
        pause(coordinator)
        until(lambda: http_status(1, "/health") != 200, 15, "/health to fail")
        done = tidemark(cluster, "status", "--config", machines.path, "--json")
        status = json.loads(done.stdout)
        same((done.returncode, status["healthy"], status["shards"], status["worldline"]), (0, False, [], 0))
        same([http_status(node, "/live") == 200 for node in range(3)], [False, True, True])
        send_signal(coordinator, signal.SIGCONT)
        until(lambda: http_status(1, "/health") == 200, 15, "/health")


@rule()
def a_restore_keeps_deadlines_and_refuses_a_missing_file_old_tokens_and_a_used_cluster(cluster):
    c, backup = cluster.connect(), f"{cluster.dir}-backup"
    token = c.call("SESSION", "NEW")
    same([c.call("SET", A, 1, "EX", 1000), c.call("HSET", B, "f", "v"), c.call("SESSION", "WAIT", 5000)], ["OK", 1, 2])
    same(tidemark(cluster, "backup", backup, "--dir", cluster.dir).returncode, 0)
    assert tidemark(cluster, "restore", backup, "--dir", cluster.dir).returncode > 0
    fresh = Cluster(cluster.binary, f"{cluster.dir}-fresh", shards=3, workers=1, port=9000)
    try:
        same(tidemark(cluster, "restore", backup, "--dir", fresh.start().dir).returncode, 0)
        fresh.destroy()
        d = fresh.start().connect()
        same([d.call("PEXPIRETIME", A), d.call("HGETALL", B)], [c.call("PEXPIRETIME", A), ["f", "v"]])
        same(code(d.call("SESSION", "INFO", token)), "BADTOKEN")
    finally:
        fresh.destroy()
    for path in filter(os.path.isfile, glob.glob(f"{backup}/**", recursive=True)):
        same(tidemark(cluster, "restore", backup, "--check").returncode, 0)
        os.rename(path, f"{backup}-away")
        assert tidemark(cluster, "restore", backup, "--check").returncode > 0, f"{path} was not missed"
        os.rename(f"{backup}-away", path)


def back_up(cluster, name, keys):
    """A backup that holds just `keys`."""
    c = cluster.connect()
    c.call("FLUSHALL")
    same({c.call("SET", key, value) for key, value in keys.items()}, {"OK"})
    same(c.call("SESSION", "WAIT", 10_000), info(c)["issued"])
    same(tidemark(cluster, "backup", f"{cluster.dir}-{name}", "--dir", cluster.dir, "--rate", "1GiB").returncode, 0)
    return f"{cluster.dir}-{name}"


def restore_a_part(cluster, backup):
    """Returns a `restore` that is paused, once some megabytes of it are on the cluster's disk and committed."""
    used = lambda: int(subprocess.run(["du", "-sm", cluster.dir], capture_output=True).stdout.split()[0])
    before = used()
    restore = subprocess.Popen([cluster.binary, "restore", backup, "--dir", cluster.dir], stdout=sys.stderr)
    while used() < before + 8:
        assert restore.poll() is None, "the restore ended before it could be interrupted"
    pause([restore.pid])
    time.sleep(0.5)
    return restore


def expect_closed(cluster):
    for words in [("GET", "large0"), ("SET", "intruder", 1), ("DBSIZE",)]:
        same(code(cluster.connect().call(*words)), "TRYAGAIN")
    assert not cluster.status()["healthy"] and "restore" in tidemark(cluster, "status", "--dir", cluster.dir).stdout


def expect_only(cluster, keys):
    cluster.wait_healthy()
    c = cluster.connect()
    same(sorted(c.call("KEYS", "*")), sorted(keys))
    assert all(c.call("GET", key) == value for key, value in keys.items()), "a value came back changed"


@rule(op_timeout_ms=2000)
def an_interrupted_restore_leaves_the_cluster_closed_until_another_replaces_it(cluster):
    large, small = {f"large{n}": f"{n:4}" * 25_000 for n in range(2000)}, {"large0": "other", "small": "1"}
    backups = [back_up(cluster, "large", large), back_up(cluster, "small", small)]
    cluster.stop()
    for victim in ("restore", "worker"):
        fresh = Cluster(cluster.binary, f"{cluster.dir}-{victim}", shards=3, workers=2, op_timeout_ms=500)
        try:
            restore = restore_a_part(fresh.start(), backups[0])
            expect_closed(fresh)
            doomed = restore.pid if victim == "restore" else worker_of(fresh, 0)
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.02)
            kill([doomed])
            # A worker's death may find nothing to undo. Then the restore may go on, but must be whole.
            if restore.wait(60) == 0:
                expect_only(fresh, large)
                continue
            expect_closed(fresh)
            fresh.destroy()
            fresh.launch()
            until(lambda: fresh.status()["shards"], 30, "the coordinator")
            time.sleep(2)
            expect_closed(fresh)
            same(tidemark(fresh, "restore", backups[1], "--dir", fresh.dir).returncode, 0)
            expect_only(fresh, small)
            fresh.destroy()
            expect_only(fresh.start(), small)
        finally:
            fresh.destroy()
