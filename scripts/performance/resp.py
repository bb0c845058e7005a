"""The gateway beside Redis Cluster, under redis-benchmark and under a loop of token sessions."""

import multiprocessing
import os
import re
import select
import socket
import statistics
import subprocess
import time

import rig
from rates import MILLION, WORKERS, offered, show

# One redis-benchmark cannot fill a cluster, so several run side by side.
PROCESSES = WORKERS
CONNECTIONS_EACH = 32
KEYS = 1_000_000
VALUE = "x" * 64
ANY_KEY = "key:__rand_int__"
# In cluster mode each connection goes to one master, and fills in a tag that belongs there.
CLUSTER_KEY = "key:{tag}:__rand_int__"
CLUSTER_MODE = ["--cluster", "--threads", 1]
SECONDS = int(os.environ.get("RUN_S", 5))
# redis-benchmark reports its progress four times a second. The first second's reports are not used.
WARMUP_S = 1
PROGRESS = re.compile(r"rps=([\d.]+) \(overall: [^)]*\) avg_msec=([\d.]+)")
FAST = ["-p", rig.PORT + 4]
DURABLE = ["-p", rig.PORT + 5]


def line_for(command, key, depth, connections, flags):
    """redis-benchmark fills a random number into `key`, which may be a tuple of all the arguments."""
    words = key if isinstance(key, tuple) else [key]
    common = ["redis-benchmark", "-p", rig.PORT, "-c", connections, "-P", depth, "-r", KEYS]
    return list(map(str, [*common, *flags, command, *words, *[VALUE] * (command == "SET")]))


def benchmark(label, cluster, command, depth, key_of, flags=(), processes=PROCESSES, connections=CONNECTIONS_EACH):
    """Prints and returns the steady rate. `key_of` gives each process its key.

    A run is timed and not counted, so that neither a slow start nor the last process to finish is
    held against a server. An error reply ends redis-benchmark, and so the measurement.
    """
    endless = ["-q", "-n", 2_000_000_000, *flags]
    lines = (line_for(command, key_of(i), depth, connections, endless) for i in range(processes))
    runs = [subprocess.Popen(line, stdout=subprocess.PIPE, text=True) for line in lines]
    try:
        pids = cluster.pids()
        time.sleep(WARMUP_S)
        cpu_before = rig.usage(pids)[0]
        time.sleep(SECONDS)
        cores = (rig.usage(pids)[0] - cpu_before) / SECONDS
        if any(run.poll() is not None for run in runs):
            raise RuntimeError("redis-benchmark failed")
    finally:
        for run in runs:
            run.terminate()
    reports = [PROGRESS.findall(run.communicate()[0])[-4 * SECONDS :] for run in runs]
    rate = sum(statistics.mean(float(rps) for rps, _ in each) for each in reports)
    mean_ms = statistics.mean(float(ms) for each in reports for _, ms in each)
    print(f"{label} {command} x{depth}: {rate / MILLION:.3f}M/s mean_ms {mean_ms:.2f} cores {cores:.1f}")
    return rate


def lone_client(label, key, flags=(), command="SET"):
    """One connection's median reply time."""
    said = rig.output(*line_for(command, key, 1, 1, ["--csv", "-n", 10_000, *flags]))
    p50_ms = float(said.splitlines()[-1].split(",")[-4].strip('"'))
    print(f"{label} lone client: p50_us {p50_ms * 1000:.0f}")


def converse(process, has_token):
    """Keeps one SET in flight on each connection, and counts the answers."""
    poller, links, count = select.epoll(), {}, 0
    head = b"*6\r\n$7\r\nSESSION\r\n$2\r\nDO\r\n%b\r\n%b\r\n" if has_token else b"*3\r\n"
    tail = b"$3\r\nSET\r\n$10\r\nkey:%06d\r\n" + rig.encode(VALUE)[4:]
    for _ in range(CONNECTIONS_EACH):
        link = socket.create_connection(("127.0.0.1", rig.PORT))
        link.sendall(rig.encode("SESSION", "NEW" if has_token else "BEGIN"))
        token = tuple(link.recv(4096).split(b"\r\n")[:2])
        link.sendall((head % token if has_token else head) + tail % 0)
        links[link.fileno()] = link
        poller.register(link, select.EPOLLIN)
    until = time.monotonic() + SECONDS
    while time.monotonic() < until:
        for ready, _ in poller.poll():
            reply = links[ready].recv(4096)
            if not reply.endswith(b"+OK\r\n"):
                raise RuntimeError(f"unexpected reply {reply}")
            count += 1
            start = head % tuple(reply.split(b"\r\n")[1:3]) if has_token else head
            links[ready].send(start + tail % ((count * PROCESSES + process) % KEYS))
    return count


def sessions(label, cluster, has_token):
    pids = cluster.pids()
    cpu_before = rig.usage(pids)[0]
    with multiprocessing.Pool(PROCESSES) as pool:
        count = sum(pool.starmap(converse, [(i, has_token) for i in range(PROCESSES)], 1))
    cores = (rig.usage(pids)[0] - cpu_before) / SECONDS
    print(f"{label} SET: {count / SECONDS / MILLION:.2f}M/s cores {cores:.1f}")


def unpipelined(label, cluster, key, flags=()):
    return [benchmark(label, cluster, command, 1, lambda _: key, flags) for command in ("SET", "GET")]


def through_gateway(label, cluster, flags=()):
    """Returns the unpipelined rates. redis-benchmark cannot send SESSION BEGIN, so it uses the fast port."""
    flags = [*FAST, *flags]
    shards, workers = len(cluster.status()["shards"]), cluster.workers()
    tags = [rig.tag_on(workers[i % len(workers)]["shards"][0], shards) for i in range(PROCESSES)]
    rates = unpipelined(label, cluster, ANY_KEY, flags)
    benchmark(f"{label} any slot", cluster, "SET", 16, lambda _: ANY_KEY, flags)
    benchmark(f"{label} one slot", cluster, "SET", 16, lambda i: f"{{{tags[i]}}}:__rand_int__", flags)
    benchmark(f"{label} one process", cluster, "SET", 1, lambda _: ANY_KEY, flags, processes=1)
    lone_client(label, ANY_KEY, flags)
    return rates


def gateway():
    """redis-benchmark against Redis Cluster and the gateway, and token sessions; takes 100 s"""
    with rig.redis(PROCESSES) as cluster:
        theirs = unpipelined("redis", cluster, CLUSTER_KEY, CLUSTER_MODE)
        benchmark("redis one slot", cluster, "SET", 16, lambda _: CLUSTER_KEY, CLUSTER_MODE)
        benchmark("redis one process", cluster, "SET", 1, lambda _: CLUSTER_KEY, CLUSTER_MODE, processes=1)
        lone_client("redis", CLUSTER_KEY, CLUSTER_MODE)
    with rig.tidemark() as cluster:
        ours = through_gateway("gateway", cluster)
        sessions("connection sessions", cluster, has_token=False)
        sessions("token sessions", cluster, has_token=True)
    print("unpipelined, of Redis: SET {:.0%} GET {:.0%}".format(*(a / b for a, b in zip(ours, theirs))))


def tokens(*rates):
    """[MILLIONS…]  the main job as token sessions through the gateway; 0 is as fast as it goes"""
    with rig.tidemark() as cluster:
        for rate in rates or (0.5, 1, 1.5, 2, 3, 4, 6, 0):
            report = rig.bench(cluster, rate=rate * MILLION, seconds=2 * SECONDS, flags=["--client", "resp"])
            show(f"tokens {offered(rate)}", report)


def one_process(label, cluster, flags=()):
    """What someone who tries redis-benchmark would see."""
    for connections, depth in ((1, 100), (50, 16)):
        benchmark(f"{label} c{connections}", cluster, "SET", depth, lambda _: ANY_KEY, flags, 1, connections)


def fast_port():
    """redis-benchmark on the fast port, beside one Redis server and Redis Cluster"""
    with rig.one_redis() as server:
        one_process("one redis", server)
    with rig.redis(PROCESSES) as cluster:
        unpipelined("redis", cluster, CLUSTER_KEY, CLUSTER_MODE)
    with rig.tidemark() as cluster:
        one_process("fast", cluster, FAST)
        unpipelined("fast", cluster, ANY_KEY, FAST)


def one_request(servers: int = 8) -> None:
    """[SERVERS]  200 and 5,000 cluster connections with one SET each: two copies, and Valkey with a log but no replica"""

    def measure(label: str, cluster: object, *flags: object) -> None:
        for total in (200, 5000):
            benchmark(f"{label} c{total}", cluster, "SET", 1, lambda _: CLUSTER_KEY, [*CLUSTER_MODE, *flags], servers, total // servers)

    with rig.tidemark(*rig.shape(2), "--workers", servers) as cluster:
        measure("plain", cluster, "-h", "127.0.0.10", "-p", rig.PORT + rig.CLUSTER_PORT)
    with rig.redis(servers, "everysec", "valkey-server") as cluster:
        measure("valkey", cluster)


def reads_beside_writes():
    """A lone client reads keys that nobody writes, while every shard has uncommitted writes."""
    endless = ["-q", "-n", 2_000_000_000, *DURABLE]
    with subprocess.Popen(line_for("SET", ANY_KEY, 1000, 8, endless), stdout=subprocess.DEVNULL) as writer:
        try:
            for label, port in (("fast", FAST), ("durable", DURABLE)):
                lone_client(f"{label} GET beside writes", "quiet:__rand_int__", port, "GET")
        finally:
            writer.terminate()


def durable_port():
    """redis-benchmark on the durable port, beside Redis Cluster with appendfsync always"""
    with rig.redis(PROCESSES, "always") as cluster:
        benchmark("redis always", cluster, "SET", 1000, lambda _: CLUSTER_KEY, CLUSTER_MODE)
    with rig.tidemark() as cluster:
        benchmark("durable", cluster, "SET", 1000, lambda _: ANY_KEY, DURABLE)
        reads_beside_writes()


def gateway_tls():
    """redis-benchmark against the gateway, over TLS"""
    with rig.scratch() as work:
        authority, flags = rig.certificates(work)
        with rig.tidemark(*flags) as cluster:
            through_gateway("tls", cluster, ["--tls", "--cacert", authority])
