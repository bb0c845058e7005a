"""The contract read to the letter: one small cluster for each rule, and no load."""

import itertools
import json
import errno
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable

from cluster import Cluster, Disk, drop, host, is_dead, kill, pause, send_signal, sh, until
from resp import Connection, Error, as_map, code, key_on, slot

RULES = []
WORKLOAD = f"{sys.path[0]}/../workloads/tidewater.toml"
A, B = key_on(0, 4, "a"), key_on(3, 4, "b")


def rule(**flags: object) -> Callable[[Callable[[Cluster], None]], None]:
    """Registers a rule, with the flags of the cluster that it gets. A dead worker is a rollback, unless they say otherwise."""
    return lambda body: RULES.append((body, dict(shards=4, workers=2, on_crash="rollback") | flags))


def check(binary, root, pattern, modules):
    failures = 0
    rules = [(body, flags) for body, flags in RULES if body.__module__ in modules and re.search(pattern, body.__name__)]
    for body, flags in rules:
        cluster = Cluster(binary, f"{root}/{body.__name__}", **flags)
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {body.__name__}", file=sys.stderr, flush=True)
        try:
            body(cluster.start())
        except Exception:
            failures += 1
            print(f"broken: {body.__name__}")
            traceback.print_exc(file=sys.stdout)
        finally:
            drop()
            cluster.destroy()
    print(f"rules: {len(rules)}, broken: {failures}")
    return not failures


def same(got, wanted):
    assert got == wanted, f"got {got!r}, wanted {wanted!r}"


def info(connection, *token):
    return as_map(connection.call("SESSION", "INFO", *token))


def tidemark(cluster, *arguments):
    return subprocess.run([cluster.binary, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def worker_of(cluster, shard):
    return next(p["pid"] for p in cluster.status()["processes"] if p["role"] == "worker" and shard in p["shards"])


@rule()
def each_executed_command_takes_one_number(cluster):
    for protocol in (2, 3):
        c, key = cluster.connect(protocol=protocol), f"{A}{protocol}"
        same(type(c.call("SESSION", "INFO")), list if protocol == 2 else dict)
        same((info(c)["issued"], info(c)["committed"], c.call("SESSION", "WAIT", 0)), (0, 0, 0))
        same([c.call("SET", key, 5), c.call("GET", key), c.call("GET", B)], ["OK", "5", None])
        same([code(c.call("LPOP", key)), code(c.call("DEBIT", key, 6))], ["WRONGTYPE", "INSUFFICIENT"])
        c.send(("MULTI",), ("DEBIT", key, 5), ("LPOP", key), ("INCR", key), ("EXEC",))
        *queued, (debit, pop, increment) = [c.read() for _ in range(5)]
        same((queued, debit, code(pop), increment), (["OK"] + ["QUEUED"] * 3, 0, "WRONGTYPE", 1))
        same([code(c.call("MGET", A, B)), code(c.call("NOSUCH")), code(c.call("GET"))], ["CROSSSLOT", "ERR", "ERR"])
        c.send(("MULTI",), ("SET", A, 1), ("SET", B, 1), ("EXEC",))
        assert "CROSSSLOT" in [code(c.read()) for _ in range(4)]
        same([c.call("PING"), c.call("SESSION", "WAIT", 5000), info(c)["issued"]], ["PONG", 6, 6])


@rule()
def a_debit_never_goes_below_zero(cluster):
    c = cluster.connect()
    same([c.call("HSET", A, "f", 5), c.call("HDEBIT", A, "f", 5), c.call("SET", B, 5)], [1, 0, "OK"])
    same([code(c.call("HDEBIT", A, field, 1)) for field in "fg"], ["INSUFFICIENT"] * 2)
    same([code(c.call("DEBIT", B, amount)) for amount in (-1, "x", 1.5, 1 << 63, -(1 << 63))], ["ERR"] * 5)
    same([code(c.call("DEBIT", "none", 1)), code(c.call("DEBIT", A, 1))], ["INSUFFICIENT", "WRONGTYPE"])
    same([c.call("EXISTS", "none"), c.call("HGETALL", A), c.call("GET", B)], [0, ["f", "0"], "5"])


@rule(nodes=2)
def a_token_works_anywhere_and_a_retry_applies_once(cluster):
    c, d = cluster.connect(0), cluster.connect(1, protocol=3)
    first = c.call("SESSION", "NEW")
    assert re.fullmatch("[!-~]+", first)
    second, reply = d.call("session", "do", first, "INCR", A)
    third, again = c.call("SESSION", "RETRY", first, "INCR", A)
    same((reply, again, info(d, third)["committed"], info(c, second)["issued"]), (1, 1, 1, 1))
    same(code(c.call("SESSION", "RETRY", first, "DECR", A)), "BADTOKEN")
    token, reply = d.call("SESSION", "DO", third, "HGETALL", A)
    same(code(reply), "WRONGTYPE")
    token, _ = c.call("SESSION", "DO", token, "HSET", B, "f", "v")
    token, reply = d.call("SESSION", "DO", token, "HGETALL", B)
    same(reply, {"f": "v"})
    for words, wanted in [(("MGET", A, B), "CROSSSLOT"), (("NOSUCH",), "ERR"), (("GET",), "ERR"), ((), "ERR")]:
        same(code(c.call("SESSION", "DO", token, *words)), wanted)
    same(c.call("SESSION", "WAIT", 5000, token), 4)
    c.call("SESSION", "DO", first, "INCR", A)
    same((info(c)["issued"], c.call("GET", A)), (0, "1"))


@rule()
def a_retry_repeats_a_failed_debit_even_after_a_restart(cluster):
    c = cluster.connect()
    token = c.call("SESSION", "NEW")
    refusal = c.call("SESSION", "DO", token, "DEBIT", A, 5)[1]
    same((code(refusal), c.call("INCRBY", A, 9), c.call("SESSION", "WAIT", 5000)), ("INSUFFICIENT", 9, 1))
    cluster.destroy()
    c = cluster.start().connect()
    same((c.call("SESSION", "RETRY", token, "DEBIT", A, 5)[1], c.call("GET", A)), (refusal, "9"))


@rule(nodes=2, checkpoint_ms=500)
def a_dead_gateway_or_coordinator_costs_no_rollback(cluster):
    token = cluster.connect().call("SESSION", "NEW")
    for count, role in enumerate(["gateway", "coordinator"], 1):
        victims = cluster.pids(role=role)
        token, _ = cluster.connect(1).call("SESSION", "DO", token, "INCR", A)
        kill(victims)
        same((cluster.wait_healthy()["worldline"], cluster.connect().call("SESSION", "WAIT", 5000, token)), (1, count))


@rule()
def a_bad_token_runs_nothing(cluster):
    c = cluster.connect()
    token = c.call("SESSION", "NEW")
    other = Cluster(cluster.binary, f"{cluster.dir}-other", shards=4, workers=1, port=9000).start()
    foreign = other.connect().call("SESSION", "NEW")
    other.stop()
    damaged = [token[:n] + ("B" if token[n] == "A" else "A") + token[n + 1 :] for n in range(len(token))]
    for bad in [foreign, "", "x", "\xff\0", token[:-1], token + "A", token + "=", token * 2, "A" * 100_000, *damaged]:
        for words in [("DO", bad, "INCR", A), ("RETRY", bad, "INCR", A), ("INFO", bad), ("WAIT", 1, bad), ("ACK", 1, bad)]:
            same(code(c.call("SESSION", *words)), "BADTOKEN")
    same(c.call("GET", A), None)


@rule(session_ttl=2)
def only_an_idle_token_expires(cluster):
    c = cluster.connect()
    idle = busy = c.call("SESSION", "NEW")
    own = cluster.connect()
    own.call("INCR", B)
    for count in range(1, 8):
        busy, reply = c.call("SESSION", "DO", busy, "INCR", A)
        same(reply, count)
        time.sleep(0.5)
    same([code(c.call("SESSION", verb, idle, "INCR", A)) for verb in ("DO", "RETRY")], ["BADTOKEN"] * 2)
    same((own.call("INCR", B), c.call("GET", A)), (2, "7"))


@rule(nodes=2)
def a_rollback_is_told_exactly_and_only_to_the_losers(cluster):
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(2)]
    c, own, spared = cluster.start().connect(), cluster.connect(1), cluster.connect()
    token, _ = c.call("SESSION", "DO", c.call("SESSION", "NEW"), "SET", A, 10)
    same([own.call("SET", f"{A}own", 1), spared.call("GET", A)], ["OK", "10"])
    same([c.call("SESSION", "WAIT", 5000, token)] + [s.call("SESSION", "WAIT", 5000) for s in (own, spared)], [1] * 3)
    victim, disk = worker_of(cluster, 0), disks[cluster.status()["shards"][0]["node"]]
    disk.freeze()
    try:
        token, _ = c.call("SESSION", "DO", token, "DEBIT", A, 3)
        token, _ = c.call("SESSION", "DO", token, "INCRBY", B, 3)
        same(own.call("GET", B), "3")
        send_signal([victim], signal.SIGKILL)
    finally:
        disk.thaw()
    told = c.call("SESSION", "WAIT", 10_000, token)
    worldline = cluster.wait_healthy()["worldline"]
    same(told.text.split()[:4], ["ROLLBACK", f"worldline={worldline}", "kept=1", "issued=3"])
    assert f"SESSION ACK {worldline}" in told.text
    same([spared.call("GET", A), spared.call("GET", B), info(spared)["issued"]], ["10", None, 3])
    for wrong in (worldline - 1, worldline + 5):
        if isinstance(reply := c.call("SESSION", "ACK", wrong, token), str):
            same(c.call("SESSION", "INFO", reply), told)
        own.call("SESSION", "ACK", wrong)
    for words in [("GET", A), ("SET", B, 1), ("DBSIZE",), ("SESSION", "INFO"), ("SESSION", "WAIT", 1)]:
        same(own.call(*words).text.split()[:4], ["ROLLBACK", f"worldline={worldline}", "kept=1", "issued=2"])
    same([own.call("SESSION", "ACK", worldline) for _ in range(2)] + [info(own)["issued"]], ["OK", "OK", 1])
    kill([worker_of(cluster, 3)])
    cluster.wait_healthy()
    cluster.stop()
    c = cluster.start().connect(1)
    for words in [("DO", token, "GET", A), ("RETRY", token, "INCR", B), ("INFO", token), ("WAIT", 1, token)]:
        same(c.call("SESSION", *words), told)
    token = c.call("SESSION", "ACK", worldline, c.call("SESSION", "ACK", worldline, token))
    token, reply = c.call("SESSION", "DO", token, "GET", B)
    same((reply, info(c, token)["issued"]), (None, 2))


@rule(op_timeout_ms=700)
def without_a_coordinator_nothing_wrong_is_said(cluster):
    c, own = cluster.connect(), cluster.connect()
    token = c.call("SESSION", "NEW")
    coordinator = cluster.pids(role="coordinator")
    pause(coordinator)
    token, _ = c.call("SESSION", "DO", token, "INCR", A)
    time.sleep(1.5)
    started = time.monotonic()
    own.send(("INCR", f"{A}debit"), ("INCR", f"{B}credit"))
    refusal = code(own.read())
    assert refusal in ("TRYAGAIN", "INDOUBT") and code(own.read()) == "HALTED" and time.monotonic() - started < 1.5
    same([code(c.call("SESSION", *words, token)) for words in [("INFO",), ("WAIT", 10)]], ["TRYAGAIN"] * 2)
    same([code(c.call("SESSION", "RETRY", token, "INCR", A)), c.call("PING")], ["INDOUBT", "PONG"])
    status = cluster.status()
    assert not status["healthy"] and coordinator[0] in [p["pid"] for p in status["processes"]]
    send_signal(coordinator, signal.SIGCONT)
    cluster.wait_healthy()
    same(code(own.call("INCR", f"{B}credit")), "HALTED")
    same((c.call("SESSION", "RETRY", token, "INCR", A)[1], c.call("GET", f"{B}credit")), (2, None))
    assert refusal == "INDOUBT" or c.call("GET", f"{A}debit") is None


@rule(max_memory="4MiB")
def oom_halts_a_connections_own_session(cluster):
    c, own = cluster.connect(), cluster.connect()
    token = c.call("SESSION", "NEW")
    reply = None
    while not code(reply):
        token, reply = c.call("SESSION", "DO", token, "RPUSH", A, "x" * 100_000)
    same((code(reply), info(c, token)["issued"]), ("OOM", c.call("LLEN", A) + 1))
    own.send(("RPUSH", A, "x"), ("DEL", A))
    same((code(own.read()), code(own.read()), c.call("EXISTS", A)), ("OOM", "HALTED", 1))
    same([code(own.call("SESSION", "WAIT", 0)), own.call("SESSION", "RESET"), own.call("DEL", A)], ["HALTED", "OK", 1])


@rule(nodes=3, copies=2, workers=4, port=7200)
def every_process_is_listed_and_keeps_to_its_address(cluster):
    status = cluster.status()
    assert status["healthy"] is True and type(status["worldline"]) is int
    processes = {p["pid"]: p for p in status["processes"]}
    same(sorted(processes), sorted(cluster.children()))
    with_role = lambda role, field: sorted(p[field] for p in processes.values() if p["role"] == role)
    same((with_role("gateway", "node"), with_role("coordinator", "node")), ([0, 1, 2], [0]))
    same((with_role("worker", "shards"), set(with_role("worker", "node"))), ([[0], [1], [2], [3]], {0, 1, 2}))
    for number, shard in enumerate(status["shards"]):
        same((shard["id"], shard["node"]), (number, processes[worker_of(cluster, number)]["node"]))
        assert shard["version"] >= shard["persisted"] >= shard["committed"] >= 0 and shard["uncommitted_bytes"] >= 0
    for node in range(3):
        same(cluster.connect(node).call("SET", A, 1), "OK")
    same(Connection(("127.0.0.1", 7200)).call("GET", A), "1")
    for line in sh("ss", "-Hanptu", capture_output=True, text=True).stdout.splitlines():
        pid, (address, port) = re.search(r"pid=(\d+)", line), line.split()[4].rsplit(":", 1)
        if pid and (process := processes.get(int(pid[1]))):
            assert address == host(process["node"]) or (address, process["node"]) == ("127.0.0.1", 0) and int(port) - 7200 in (0, 4, 5, 6, 7), line
        assert "LISTEN" not in line or 7200 <= int(port) <= 8199 and address.startswith("127."), line
    for pid, process in processes.items():
        same(process["address"].split(":")[0], host(process["node"]))
        files = sh("find", f"/proc/{pid}/fd", "-printf", "%l\n", capture_output=True, text=True).stdout
        assert set(re.findall(r"/node-(\d+)", files)) <= {str(process["node"])}, files
    assert os.listdir(f"{cluster.dir}/coordinator")


@rule(shards=7, workers=7)
def a_key_belongs_to_the_shard_that_the_formula_names(cluster):
    c = cluster.connect(timeout=0.3)
    keys = ["foo", "{}foo", "a{b}c{d}", "{{x}}", "{", "}{x}", ""]
    same([c.call("CLUSTER", "KEYSLOT", key) for key in keys], [slot(key) for key in keys])
    edges = {n for shard in range(1, 7) for n in (shard * 16384 // 7, shard * 16384 // 7 + 1)}
    workers = [worker_of(cluster, shard) for shard in range(7)]
    for edge in sorted(edges):
        key = next(key for key in map(str, range(1 << 20)) if slot(key) == edge)
        others = [pid for shard, pid in enumerate(workers) if shard != edge * 7 // 16384]
        pause(others)
        reply = c.call("GET", key)
        send_signal(others, signal.SIGCONT)
        same(reply, None)


@rule(nodes=3, copies=2, workers=3, checkpoint_ms=400)
def a_signal_commits_what_was_answered(cluster):
    token = cluster.connect().call("SESSION", "NEW")
    for count, number in enumerate([signal.SIGTERM, signal.SIGINT], 1):
        c = cluster.connect()
        # A restart may begin a world-line, and a write with an older token is then in doubt.
        token = c.call("SESSION", "ACK", 1, token)
        for key in (A, B):
            token, reply = c.call("SESSION", "DO", token, "INCR", key)
            same(reply, count)
        same(cluster.stop(number), 0)
        assert not cluster.status()["healthy"]
        same(cluster.start().connect(2).call("SESSION", "WAIT", 5000, token), 2 * count)


@rule()
def whatever_dies_is_restarted_and_nothing_outlives_up(cluster):
    for pid in cluster.pids():
        kill([pid])
        assert pid not in [p["pid"] for p in cluster.wait_healthy()["processes"]]
        same(cluster.connect().call("SET", A, 1), "OK")
    pause([worker_of(cluster, 0)])
    cluster.stop()
    pids = cluster.start().pids()
    cluster.up.kill()
    until(lambda: all(map(is_dead, pids)), 5, "the orphans to end")


@rule()
def a_shard_or_store_that_is_gone_never_starts_empty(cluster):
    c = cluster.connect()
    same([c.call("SET", A, 1), c.call("SESSION", "WAIT", 5000)], ["OK", 1])
    cluster.stop()
    os.rename(f"{cluster.dir}/node-0", f"{cluster.dir}/away")
    up = subprocess.Popen(cluster.command(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(4)
    up.terminate()
    said = up.communicate(timeout=30)[0]
    assert not re.search("^ready", said, re.M) and re.search("restore this disk|has lost its record", said), said
    shutil.rmtree(f"{cluster.dir}/node-0", ignore_errors=True)
    os.rename(f"{cluster.dir}/away", f"{cluster.dir}/node-0")
    same(cluster.start().connect().call("GET", A), "1")
    cluster.stop()
    shutil.rmtree(f"{cluster.dir}/coordinator")
    same(cluster.start().connect().call("GET", A), "1")


@rule(nodes=3, workers=3)
def a_store_that_lacks_one_commit_is_written_again(cluster):
    c, store, old = cluster.connect(), f"{cluster.dir}/coordinator", f"{cluster.dir}/old"
    same([c.call("SET", A, 1), c.call("SESSION", "WAIT", 5000)], ["OK", 1])
    time.sleep(1)
    shutil.copytree(store, old)
    pids = [cluster.up.pid] + [p["pid"] for p in cluster.status()["processes"]]
    same([c.call("SET", A, 2), c.call("SESSION", "WAIT", 5000)], ["OK", 2])
    kill(pids)
    shutil.rmtree(store)
    os.rename(old, store)
    same(cluster.start().connect().call("GET", A), "2")


@rule(nodes=3, copies=2, workers=3)
def an_idle_cluster_replaces_files_deleted_from_one_node_at_a_time(cluster):
    c = cluster.connect()
    same([c.call("SET", A, 1), c.call("SET", B, 2), c.call("SESSION", "WAIT", 5000)], ["OK", "OK", 2])
    for node in range(3):
        kill(cluster.pids(node=node))
        time.sleep(1.5)
        # The node may write new files while its old ones go.
        while os.path.exists(directory := f"{cluster.dir}/node-{node}"):
            try:
                shutil.rmtree(directory)
                break
            except OSError as error:
                assert error.errno in (errno.ENOTEMPTY, errno.ENOENT), error
        time.sleep(2)
        cluster.wait_healthy()
    kill(cluster.pids(role="worker"))
    cluster.wait_healthy()
    same([cluster.connect().call("GET", key) for key in (A, B)], ["1", "2"])


@rule(shards=64, nodes=3, copies=2, workers=3)
def a_busy_copy_that_loses_an_old_file_stops_counting(cluster):
    """As when deleting a directory races with the restart of its node. The next disk goes once `status` is `healthy`."""
    c, owner = cluster.connect(), cluster.status()["shards"][slot(A) * 64 // 16384]["node"]
    same([c.call("SET", f"{A}old", "x" * 100_000), c.call("SESSION", "WAIT", 5000)], ["OK", 1])
    keepers = sorted({0, 1, 2} - {owner})
    for keeper in keepers:
        kill(cluster.pids(node=keeper))
        cluster.wait_healthy()
    c, counts = cluster.connect(), itertools.count(1)

    def keep_busy(seconds):
        for _ in range(20 * seconds):
            same(c.call("INCR", A), next(counts))
            time.sleep(0.05)

    keep_busy(1)
    for keeper in keepers:
        files = [f"{parent}/{name}" for parent, _, names in os.walk(f"{cluster.dir}/node-{keeper}") for name in names]
        sh("rm", *(path for path in files if b"x" * 1000 in open(path, "rb").read()))
        keep_busy(3)
        cluster.wait_healthy()
    same(c.call("SESSION", "WAIT", 5000), 140)
    victims = cluster.pids(node=owner)
    pause([cluster.up.pid])
    kill(victims)
    shutil.rmtree(f"{cluster.dir}/node-{owner}")
    send_signal([cluster.up.pid], signal.SIGCONT)
    cluster.wait_healthy()
    same([cluster.connect().call(*words) for words in [("GET", A), ("STRLEN", f"{A}old")]], ["140", 100_000])


@rule()
def bad_input_is_an_error_and_kills_nothing(cluster):
    pids, c = cluster.pids(), cluster.connect()
    for words in ["", "NOSUCH", "NEW x", "DO", "RETRY", "WAIT", "WAIT x", "WAIT -1", "ACK", "ACK x", "ACK -1", "INFO a b"]:
        same(code(c.call("SESSION", *words.split())), "ERR")
    same(c.call("SESSION", "WAIT", (1 << 63) - 1), 0)
    junk = [b"*-5\r\n", b"*1\r\n$-7\r\n", b"*9999999999\r\n", b"*1\r\n$99999999999\r\n", b"\xff" * 70_000, b"\0" * 64]
    for process in cluster.status()["processes"]:
        address, port = process["address"].split(":")
        for data in junk:
            stranger = Connection((address, int(port)))
            stranger.socket.send(data)
            stranger.close()
    c.socket.sendall(b"SET inline 1\r\n")
    same((c.read(), cluster.wait_healthy()["worldline"], cluster.pids()), ("OK", 1, pids))
    fresh = ["--dir", f"{cluster.dir}-bad", "--port", 9000]
    bad = ["--shards 0", "--shards 16385", "--nodes 0", "--workers 0", "--copies 3", "--copies 2 --nodes 2", "--session-ttl x",
           "--nodes 3 --workers 2", "--shards 2 --workers 3"]
    for flags in [[*fresh, *flags.split()] for flags in bad] + [["--dir", cluster.dir, "--port", 9000], fresh[:2]]:
        done = tidemark(cluster, "up", *flags)
        assert done.returncode > 0 and done.stderr and "panicked" not in done.stderr, done
    same(c.call("GET", "inline"), "1")


@rule()
def unusual_flags_still_make_a_cluster(cluster):
    cluster.stop()
    shapes = [dict(session_ttl=ttl) for ttl in ("90", "90s", "1500ms", "5m", "2h", "1d", "1day")]
    shapes += [dict(shards=1, nodes=3, workers=3, copies=2), dict(nodes=4, workers=4),
               dict(checkpoint_ms=1), dict(checkpoint_ms=2000), dict(max_loss_ms=20), dict(port=64000)]
    for number, flags in enumerate(shapes):
        other = Cluster(cluster.binary, f"{cluster.dir}-{number}", **(cluster.flags | flags))
        try:
            c = other.start().connect(other.nodes - 1)
            same([c.call("INCR", A), c.call("INCR", B), c.call("SESSION", "WAIT", 5000)], [1, 1, 2])
        finally:
            other.destroy()


@rule()
def bench_reports_every_field_and_fails_on_a_wrong_answer(cluster):
    flags = [WORKLOAD, "--sessions", 1000, "--seconds", 1, "--threads", 1, "--seed", 1, "--json"]
    for target in (["--dir", cluster.dir, "--rate", 5000], ["--cluster", "127.0.0.1:6379", "--rate", 0]):
        done = tidemark(cluster, "bench", *flags, *target)
        report = json.loads(done.stdout)
        same([done.returncode] + [report[f] for f in ("wrong_answers", "errors", "lost_ops", "sessions")], [0, 0, 0, 0, 1000])
        assert report["ops_per_s"] > 4000 and report["answers_checked"] > 4000
        assert 0 < report["reply_us"]["p50"] <= report["reply_us"]["p99"] <= report["reply_us"]["p999"] <= report["reply_us"]["max"]
        assert 0 < report["commit_ms"]["p50"] <= report["commit_ms"]["p99"] <= report["commit_ms"]["max"]
    bench = subprocess.Popen([cluster.binary, "bench", *map(str, flags), "--dir", cluster.dir, "--rate", "5000"],
                             stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    c = cluster.connect()
    while bench.poll() is None:
        c.call("INCR", "gold:{1}")
        time.sleep(0.05)
    assert bench.returncode > 0 and json.load(bench.stdout)["wrong_answers"] > 0
