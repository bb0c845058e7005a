"""The main job through cluster clients: Valkey Cluster beside Tidemark's cluster ports."""

from typing import Any

import rates
import rig

SECONDS = 8
CLUSTER_PORT = 6


def run(label: str, cluster: Any, millions: tuple[float, ...], *flags: object) -> None:
    for rate in millions or (0,):
        report = rig.bench(cluster, rate=rate * rates.MILLION, seconds=SECONDS, flags=flags)
        rates.show(f"{label} {rates.offered(rate)}", report)


def valkey(masters: int = 20, io_threads: int = 1, threads: int = 12, fsync: str = "everysec", *millions: float) -> None:
    """[MASTERS IO_THREADS THREADS everysec|never MILLIONS…]  plain commands against Valkey Cluster"""
    with rig.redis(masters, fsync, "valkey-server", "--io-threads", io_threads) as cluster:
        run(f"valkey {masters}x{io_threads}+{threads} {fsync}", cluster, millions, "--threads", threads)


def shape(copies: int) -> list[object]:
    return ["--copies", copies, "--nodes", 4] if copies > 1 else []


def cluster_port(copies: int = 1, threads: int = 12, *millions: float) -> None:
    """[COPIES THREADS MILLIONS…]  the same against Tidemark's fast cluster port"""
    with rig.tidemark(*shape(copies)) as cluster:
        host = "127.0.0.10" if copies > 1 else "127.0.0.1"
        cluster.target = ["--redis", f"{host}:{rig.PORT + CLUSTER_PORT}"]
        run(f"cluster port, {copies} copies +{threads}", cluster, millions, "--threads", threads)


def cluster_tokens(copies: int = 1, threads: int = 10, *millions: float) -> None:
    """[COPIES THREADS MILLIONS…]  token sessions, straight to the workers"""
    with rig.tidemark(*shape(copies)) as cluster:
        run(f"cluster tokens, {copies} copies +{threads}", cluster, millions, "--client", "cluster", "--threads", threads)
