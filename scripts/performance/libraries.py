"""What applications get from each client library."""

import os
import sys

import resp
import rig
from rates import MILLION, offered, show

RELEASE = rig.ROOT / "target/release"
GATEWAY = f"127.0.0.1:{rig.PORT}"
SECONDS = 4


def client(kind="async", *rates):
    """[reactor|async|resp MILLIONS…]  the main job through one client, at each rate"""
    with rig.tidemark() as cluster:
        for rate in rates or (2, 4, 6, 0):
            report = rig.bench(cluster, rate=rate * MILLION, seconds=10, flags=["--client", kind])
            show(f"{kind} {offered(rate)}", report)


def programs():
    """plain tokio and C programs, busy and making lone calls, beside a lone call to Redis"""
    os.chdir(rig.ROOT)
    rig.output("cargo", "build", "--release", "-p", "tidemark-c", "-p", "tidemark-client", "--lib", "--example", "rate")
    with rig.scratch() as work, rig.tidemark():
        link = [f"-L{RELEASE}", f"-Wl,-rpath,{RELEASE}", "-ltidemark"]
        rig.output("cc", "-O2", "-Iclients/c", "clients/c/rate.c", *link, "-o", f"{work}/rate")
        for tasks in (1, 4_000, 16_000):
            print("tokio", rig.output(RELEASE / "examples/rate", GATEWAY, tasks, SECONDS), end="")
        for threads, sessions in ((1, 1), (1, 2_000), (8, 2_000)):
            print("c", rig.output(f"{work}/rate", GATEWAY, threads, sessions, SECONDS), end="")
    with rig.one_redis():
        resp.lone_client("redis", resp.ANY_KEY)


def python_and_typescript():
    """one process of each library, by a gateway and straight to the workers. Needs redis-py, and `npm ci` in clients/typescript"""
    os.environ["PYTHONPATH"] = str(rig.ROOT / "clients/python")
    here = rig.ROOT / "scripts/performance"
    with rig.tidemark():
        for name, *command in (("python", sys.executable, here / "python_rate.py"), ("typescript", "node", here / "typescript_rate.mjs")):
            for way in ("gateway", "direct"):
                print(name, way, rig.output(*command, f"redis://{GATEWAY}", way, 2), end="")
