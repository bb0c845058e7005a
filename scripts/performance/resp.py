"""The gateway beside Redis Cluster, under redis-benchmark and under a loop of token sessions."""

import multiprocessing
import select
import socket
import subprocess
import time

import rig
from rates import MILLION, WORKERS

# One redis-benchmark cannot fill a cluster, so several run side by side.
PROCESSES = WORKERS
CONNECTIONS_EACH = 32
KEYS = 1_000_000
VALUE = "x" * 64
TOKEN_SECONDS = 5


def benchmark(label, cluster, command, depth, key_of, flags=()):
    """`key_of` gives each process its key, in which redis-benchmark fills in a random number."""
    requests = int((250_000 if depth == 1 else 1_000_000) * rig.SCALE)
    common = ["redis-benchmark", "--csv", "-p", rig.PORT, "-c", CONNECTIONS_EACH, "-n", requests]
    common += ["-P", depth, "-r", KEYS, *flags, command]
    pids = cluster.pids()
    began, cpu_before = time.monotonic(), rig.usage(pids)[0]
    lines = ([*common, key_of(i), *[VALUE] * (command == "SET")] for i in range(PROCESSES))
    runs = [subprocess.Popen(list(map(str, line)), stdout=subprocess.PIPE, text=True) for line in lines]
    said = [run.communicate()[0] for run in runs]
    seconds, cpu_s = time.monotonic() - began, rig.usage(pids)[0] - cpu_before
    if any(run.returncode for run in runs):
        raise RuntimeError(f"redis-benchmark failed: {said}")
    p99_ms = max(float(text.splitlines()[-1].split(",")[-2].strip('"')) for text in said)
    rate = requests * PROCESSES / seconds / MILLION
    print(f"{label} {command} x{depth}: {rate:.2f}M/s p99_ms {p99_ms:.1f} cores {cpu_s / seconds:.1f}")


def converse(process, has_token):
    """Keeps one SET in flight on each connection, and counts the answers."""
    poller, links, count = select.epoll(), {}, 0
    head = b"*6\r\n$7\r\nSESSION\r\n$2\r\nDO\r\n%b\r\n%b\r\n" if has_token else b"*3\r\n"
    tail = b"$3\r\nSET\r\n$10\r\nkey:%06d\r\n" + rig.encode(VALUE)[4:]
    for _ in range(CONNECTIONS_EACH):
        link = socket.create_connection(("127.0.0.1", rig.PORT))
        link.sendall(rig.encode("SESSION", "NEW"))
        token = tuple(link.recv(4096).split(b"\r\n")[:2])
        link.sendall((head % token if has_token else head) + tail % 0)
        links[link.fileno()] = link
        poller.register(link, select.EPOLLIN)
    until = time.monotonic() + TOKEN_SECONDS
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
    cores = (rig.usage(pids)[0] - cpu_before) / TOKEN_SECONDS
    print(f"{label} SET: {count / TOKEN_SECONDS / MILLION:.2f}M/s cores {cores:.1f}")


def through_gateway(label, cluster, flags=()):
    tags = [rig.tag_on(worker["shards"][0], len(cluster.status()["shards"])) for worker in cluster.workers()]
    for command in ("SET", "GET"):
        benchmark(label, cluster, command, 1, lambda _: "key:__rand_int__", flags)
    benchmark(f"{label} any slot", cluster, "SET", 16, lambda _: "key:__rand_int__", flags)
    benchmark(f"{label} one slot", cluster, "SET", 16, lambda i: f"{{{tags[i]}}}:__rand_int__", flags)


def gateway():
    """redis-benchmark and token sessions against the gateway, then redis-benchmark over TLS"""
    with rig.tidemark() as cluster:
        through_gateway("gateway", cluster)
        sessions("connection sessions", cluster, has_token=False)
        sessions("token sessions", cluster, has_token=True)
    with rig.scratch() as work:
        authority, flags = rig.certificates(work)
        with rig.tidemark(*flags) as cluster:
            through_gateway("tls", cluster, ["--tls", "--cacert", authority])


def redis_benchmark():
    """redis-benchmark against Redis Cluster, in its cluster mode"""
    with rig.redis(PROCESSES) as cluster:
        for command, depth in (("SET", 1), ("GET", 1), ("SET", 16)):
            benchmark("redis", cluster, command, depth, lambda _: "key:{tag}:__rand_int__", ["--cluster", "--threads", 1])
