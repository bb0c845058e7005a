"""The main job through every client, with two copies on four nodes and the default settings."""

import os
import shutil
from typing import Any

import rates
import rig

# The rates are in millions a second, and 0 is the peak.
CLIENTS = {"reactor": (6, 0), "async": (6, 0), "plain": (6, 0), "cluster": (3, 0), "resp": (0,), "valkey": (0,)}
# Valkey's best shape (journal/235-beside-valkey-cluster.md), with no log and no replicas.
VALKEY_MASTERS = 48
VALKEY_THREADS = 6


def measure(cluster: Any, client: str, seconds: float, *flags: object) -> None:
    for rate in CLIENTS[client]:
        report = rig.bench(cluster, rate=rate * rates.MILLION, seconds=seconds, flags=flags)
        rates.show(f"{client} {rates.offered(rate)}", report)


def main_job(seconds: float = 8, *clients: str) -> None:
    """[SECONDS CLIENT…]  the main job with two copies: reactor, async, plain, cluster, resp, valkey"""
    more = os.environ.get("BENCH_FLAGS", "").split()
    for client in clients or CLIENTS:
        if client != "valkey":
            with rig.tidemark(*rig.shape(2)) as cluster:
                if client == "plain":
                    cluster.target = ["--redis", f"127.0.0.10:{rig.PORT + rig.CLUSTER_PORT}"]
                measure(cluster, client, seconds, *(["--client", client] if client != "plain" else []), *more)
        elif shutil.which("valkey-server"):
            with rig.redis(VALKEY_MASTERS, "never", "valkey-server") as cluster:
                measure(cluster, client, seconds, "--threads", VALKEY_THREADS)
        else:
            print("valkey: skipped, since valkey-server is not on the PATH")
