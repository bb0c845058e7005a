"""Scripts, streams, blocking pops, messages and chains: four workers beside four Valkey masters."""

import multiprocessing
import socket
import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import resp
import rig

SERVERS = 4
SECONDS = 1.5
CROWD = 12
BURST = 200
TRADE = "redis.call('DECRBY', KEYS[1], ARGV[1]); return redis.call('INCRBY', KEYS[2], ARGV[1])"
# For redis-benchmark, which fills in the tags and the numbers.
PIPELINED = {
    "SET": ("key:{tag}:__rand_int__",),
    "EVAL": (TRADE, 2, "a:{tag}:__rand_int__", "b:{tag}:__rand_int__", 1),
    "XADD": ("log:{tag}", "MAXLEN", "~", 100, "*", "field", resp.VALUE),
    "XRANGE": ("log:{tag}", "-", "+", "COUNT", 10),
}

Step = Callable[[], object]


def connect(seed: int, key: str) -> socket.socket:
    """To the server that has the key."""
    link = socket.create_connection(("127.0.0.1", seed))
    link.sendall(rig.encode("TIDEMARK", "REDIRECT"))
    link.recv(4096)
    link.sendall(rig.encode("EXISTS", key))
    if (reply := link.recv(4096)).startswith(b"-MOVED"):
        host, _, port = reply.decode().split()[2].rpartition(":")
        link = socket.create_connection((host, int(port)))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def read(link: socket.socket, marker: bytes, times: int = 1) -> bytes:
    replies = b""
    while replies.count(marker) < times:
        replies += link.recv(1 << 16)
        if not replies or replies.startswith(b"-") or b"\r\n-" in replies:
            raise RuntimeError(f"unexpected reply {replies[:200]!r}")
    return replies


def call(seed: int, key: str, request: bytes, marker: bytes) -> Step:
    link = connect(seed, key)
    return lambda: (link.send(request), read(link, marker))


def script(seed: int, key: str) -> Step:
    return call(seed, key, rig.encode("EVAL", TRADE, 2, f"{key}a", f"{key}b", 1), b":")


def chain(seed: int, key: str) -> Step:
    return call(seed, key, rig.encode("CHAIN", 3, "DEBIT", key, 0, 3, "INCRBY", f"{{other{key}", 1), b"*2")


def hand_over(seed: int, key: str, wait: tuple[object, ...], give: tuple[object, ...]) -> Step:
    """One connection is already waiting when the other gives it something."""
    taker, giver = connect(seed, key), connect(seed, key)
    waiting, giving = rig.encode(*wait), rig.encode(*give)
    taker.sendall(waiting)
    return lambda: (giver.send(giving), read(taker, b"job"), taker.send(waiting), read(giver, b"\r\n"))


def pop(seed: int, key: str) -> Step:
    return hand_over(seed, key, ("BLPOP", key, 0), ("RPUSH", key, "job"))


def group(seed: int, key: str) -> Step:
    call(seed, key, rig.encode("XGROUP", "CREATE", key, "all", "$", "MKSTREAM"), b"+OK")()
    wait = ("XREADGROUP", "GROUP", "all", "me", "BLOCK", 0, "NOACK", "STREAMS", key, ">")
    return hand_over(seed, key, wait, ("XADD", key, "MAXLEN", "~", 100, "*", "field", "job"))


def messages(count: int, seed: int, key: str) -> Step:
    listener, speaker = connect(seed, key), connect(seed, key)
    listener.sendall(rig.encode("SSUBSCRIBE", key))
    read(listener, b":1")
    burst = rig.encode("SPUBLISH", key, "news") * count
    return lambda: (speaker.send(burst), read(listener, b"news", count), read(speaker, b":", count))


def repeat(prepare: Callable[[int, str], Step], seed: int, key: str) -> list[float]:
    step, times, until = prepare(seed, key), [], time.perf_counter() + SECONDS
    while (began := time.perf_counter()) < until:
        step()
        times.append(time.perf_counter() - began)
    return times


def show(label: str, prepare: Callable[[int, str], Step], seed: int, each: int = 1) -> None:
    """One client's median time, and then a crowd's rate."""
    keys = [f"{{{label} {number}}}" for number in range(CROWD + 1)]
    lone = repeat(prepare, seed, keys.pop())
    with multiprocessing.Pool(CROWD) as pool:
        crowd = sum(map(len, pool.map(partial(repeat, prepare, seed), keys, 1)))
    print(f"{label}: lone_us {statistics.median(lone) * 1e6:.0f} crowd {crowd * each / SECONDS:.0f}/s")


def compare(name: str, cluster: Any, seed: int) -> None:
    flags = ["-p", seed, *resp.CLUSTER_MODE]
    for command, words in PIPELINED.items():
        resp.benchmark(name, cluster, command, 16, lambda _, it=words: it, flags, processes=8, connections=8)
    for label, prepare in (("script", script), ("BLPOP", pop), ("XREADGROUP", group), ("message", partial(messages, 1))):
        show(f"{name} {label}", prepare, seed)
    show(f"{name} {BURST} messages", partial(messages, BURST), seed, BURST)


def features(which: str = "both") -> None:
    """[tidemark|valkey]  scripts, streams, blocking pops, messages and chains, beside Valkey's"""
    if which != "valkey":
        with rig.tidemark("--workers", SERVERS) as cluster:
            compare("tidemark", cluster, rig.PORT + 6)
            show("tidemark chain", chain, rig.PORT + 6)
    if which != "tidemark":
        with rig.redis(SERVERS, "everysec", "valkey-server") as cluster:
            compare("valkey", cluster, rig.PORT)
        # The nearest thing to a chain: one slot, and on the disk before it is answered.
        with rig.redis(SERVERS, "always", "valkey-server"):
            show("valkey synced script", script, rig.PORT)
