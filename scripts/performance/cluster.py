"""Valkey Cluster in any shape, and a lone committed write."""

import socket
import time
from pathlib import Path
from typing import Any

import rates
import rig

SECONDS = 8


def written_bytes(pids: Any) -> int:
    """What these processes have sent to the disks."""
    lines = (line for pid in pids for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith("write_bytes"))


def run(label: str, cluster: Any, millions: tuple[float, ...], *flags: object) -> None:
    pids, written = cluster.pids(), [0]

    def count_bytes(_: float) -> None:
        before = written_bytes(pids)
        time.sleep(SECONDS)
        written[0] = written_bytes(pids) - before

    for rate in millions or (0,):
        report = rig.bench(cluster, rate=rate * rates.MILLION, seconds=SECONDS, flags=flags, meanwhile=count_bytes)
        rates.show(f"{label} {rates.offered(rate)}", report)
        each_us = report["server_cores"] / report["ops_per_s"] * rates.MILLION
        print(f"  for each: server_us {each_us:.2f} disk_bytes {written[0] / SECONDS / report['ops_per_s']:.0f}")


def valkey(masters: int = 48, io_threads: int = 1, threads: int = 6, fsync: str = "never", *millions: float) -> None:
    """[MASTERS IO_THREADS THREADS everysec|never MILLIONS…]  plain commands against Valkey Cluster"""
    with rig.redis(masters, fsync, "valkey-server", "--io-threads", io_threads) as cluster:
        run(f"valkey {masters}x{io_threads}+{threads} {fsync}", cluster, millions, "--threads", threads)


def lone_write(copies: int = 2) -> None:
    """[COPIES]  one client's committed writes, one after another, on each port that waits for the commit"""
    with rig.tidemark(*rig.shape(copies)):
        gateway = "127.0.0.1"
        with socket.create_connection((gateway, rig.PORT + 7)) as seed:
            seed.sendall(rig.encode("GET", "key"))
            host, _, port = seed.recv(4096).split()[-1].decode().partition(":")
        places = {"session": (gateway, rig.PORT), "durable": (gateway, rig.PORT + 5), "worker": (host, int(port))}
        for name, address in places.items():
            with socket.create_connection(address) as link:
                times = sorted(time_write(link) for _ in range(500))
            print(f"lone write {name}: p50_ms {times[250] * 1000:.2f} p99_ms {times[495] * 1000:.2f}")


def time_write(link: socket.socket) -> float:
    began = time.perf_counter()
    link.sendall(rig.encode("SET", "key", "value"))
    if (reply := link.recv(4096)) != b"+OK\r\n":
        raise RuntimeError(f"unexpected reply {reply!r}")
    return time.perf_counter() - began
