"""Clusters of real processes: one under `tidemark up`, or a `tidemark node` for each machine."""

import json
import os
import shutil
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from glob import glob
from pathlib import Path
from typing import Any, Self

from .case import BIN, TMP, need, no_scene, until
from .client import PORT, Client, address, durable
from .processes import Process, descendants, kill_tree, proc_file, signal_all, spawn, tool, tree
from .servers import Etcd
from .slots import keys_by_shard

Settings = dict[str, Any]


def _lines(paths: Iterable[str], words: Sequence[str] = ()) -> list[str]:
    lines = [line.rstrip() for path in sorted(paths) for line in Path(path).read_text(errors="replace").splitlines()]
    return [line for line in lines if not words or any(word in line for word in words)]


def _table(settings: Settings) -> str:
    return "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items() if value is not None)


class Operated(ABC):
    """What an operator sees of either kind of cluster."""

    @abstractmethod
    def run(self, *args: object, timeout: float = 120) -> tuple[int | None, str]:
        """Runs one of the operator's commands on it."""

    def status(self) -> Any:
        try:
            return json.JSONDecoder().raw_decode(self.run("status", "--json")[1])[0]
        except ValueError:
            return {"healthy": False, "shards": [], "processes": [], "problems": [], "worldline": 0}

    def healthy(self, seconds: float = 30) -> bool:
        return bool(until(lambda: self.status()["healthy"], seconds))

    def shard_problems(self) -> list[str]:
        return sorted({shard["problem"] for shard in self.status()["shards"] if shard.get("problem")})

    def has_lost_a_shard(self) -> bool:
        return any("No copy has it" in problem for problem in self.shard_problems())

    def complaints(self) -> list[str]:
        status = self.status()
        return [*status.get("problems", []), *status.get("warnings", []), *self.shard_problems()]

    def shards_on(self, node: int) -> list[int]:
        return [shard["id"] for shard in self.status()["shards"] if shard["node"] == node]


class Cluster(Operated):
    """A cluster under `tidemark up`."""

    def __init__(self, name: str, *flags: object) -> None:
        self.dir, self.flags, self.port = f"{TMP}/{name}", flags, PORT
        self.out = self.dir + ".out"

    def start(self, wait: float = 60, env: dict[str, str] | None = None) -> bool:
        Path(self.out).write_text("")
        self.process = spawn([BIN, "up", "--dir", self.dir, "--port", self.port, "--gateway-threads", 1, *self.flags], self.out, env=env)
        until(lambda: self.is_ready() or self.process.poll() is not None, wait, 0.05)
        return self.is_ready()

    def is_ready(self) -> bool:
        return any(line.startswith("ready") for line in _lines([self.out]))

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(30)

    def kill(self) -> None:
        kill_tree(self.process)

    def run(self, *args: object, timeout: float = 120) -> tuple[int | None, str]:
        return tool(*args, "--dir", self.dir, timeout=timeout)

    def pids(self, role: str, node: int | None = None) -> list[int]:
        return [it["pid"] for it in self.status()["processes"] if it["role"] == role and node in (None, it["node"])]

    def worker_of(self, shard: int) -> int:
        return next(int(it["pid"]) for it in self.status()["processes"] if it["role"] == "worker" and shard in it["shards"])

    def log(self, *words: str) -> list[str]:
        """The lines that have any of these words, or with none, all lines."""
        return _lines(glob(self.dir + "/logs/*"), words)

    def files(self) -> list[str]:
        """The first shard's logs and snapshots."""
        return sorted(path for path in glob(f"{self.dir}/node-0/shard-0/*") if path.endswith((".log", ".snap")))


class Fleet(Operated):
    """A cluster of `tidemark node`s. `nodes` maps each id to its settings in the config."""

    def __init__(self, name: str, count: int, tuning: Settings | None = None, /, **settings: Any) -> None:
        self.dir, self.config = f"{TMP}/{name}", f"{TMP}/{name}.toml"
        self.settings: Settings = {"founders": count, "workers": 1, "port": PORT, **settings}
        self.tuning = {"gateway_threads": 1, **(tuning or {})}
        self.nodes: dict[int, Settings] = {node: {"address": address(node)} for node in range(count)}
        self.running: dict[int, Process] = {}
        os.makedirs(self.dir)

    def write_config(self) -> None:
        nodes = "".join("[[node]]\n" + _table({"id": node, "dir": f"{self.dir}/{node}", **own}) for node, own in self.nodes.items())
        Path(self.config + ".new").write_text(_table(self.settings) + "[tuning]\n" + _table(self.tuning) + nodes)
        os.rename(self.config + ".new", self.config)

    def start(self, *nodes: int, wrapper: Sequence[object] = ()) -> Self:
        """With no node named, this, `stop` and `kill` apply to all."""
        self.write_config()
        for node in nodes or self.nodes:
            self.running[node] = spawn([*wrapper, BIN, "node", "--config", self.config, "--id", node], f"{self.dir}/{node}.log")
        return self

    def stop(self, *nodes: int) -> None:
        processes = [self.running.pop(node) for node in nodes or list(self.running)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(60)

    def kill(self, *nodes: int) -> None:
        for node in nodes or list(self.running):
            kill_tree(self.running.pop(node))

    def lose(self, node: int) -> None:
        """All of a machine's processes end at one instant."""
        signal_all(self.processes(node), signal.SIGSTOP)
        self.kill(node)

    def lose_shard(self, shard: int) -> None:
        """Stops the cluster, destroys every copy of a shard, and starts it again."""
        self.stop()
        for node in self.nodes:
            shutil.rmtree(f"{self.data_dir(node)}/shard-{shard}", ignore_errors=True)
        self.start()
        if not until(lambda: [it["id"] for it in self.status()["shards"] if "No copy has it" in (it.get("problem") or "")] == [shard], 40):
            no_scene(f"status does not call just shard {shard} lost: {self.complaints()}")

    def run(self, *args: object, timeout: float = 120) -> tuple[int | None, str]:
        return tool(*args, "--config", self.config, timeout=timeout)

    def client(self, node: int | None = None, timeout: float = 30) -> Client:
        """To a durable port: by default, that of the first node that runs."""
        return Client(self.settings["port"] + 5, self.nodes[min(self.running) if node is None else node]["address"], timeout)

    def data_dir(self, node: int) -> str:
        return f"{self.dir}/{node}/node-{node}"

    def processes(self, *nodes: int) -> list[int]:
        return [pid for node in nodes if node in self.running for pid in tree(self.running[node])]

    def pids(self, node: int, role: str) -> list[int]:
        return [pid for pid in descendants(self.running[node].pid) if f"node-{node}/{role}" in proc_file(f"/proc/{pid}/cmdline")]

    def workers_mib(self, node: int) -> int:
        """The resident memory of a node's workers together."""
        sizes = (proc_file(f"/proc/{pid}/statm").split() for pid in self.pids(node, "worker"))
        return sum(int(pages[1]) for pages in sizes if pages) * os.sysconf("SC_PAGE_SIZE") >> 20

    def log(self, *words: str) -> list[str]:
        """Every node's lines that have any of these words, in order of time."""
        return sorted(_lines(glob(self.dir + "/*.log"), words), key=lambda line: line[line.find("20") :])

    def node_log(self, node: int) -> list[str]:
        return _lines([f"{self.dir}/{node}.log"])


def start(cluster: Cluster) -> Cluster:
    need(cluster.start() and cluster.healthy(60), "the cluster did not start")
    return cluster


def start_up(*flags: object) -> Cluster:
    return start(Cluster("cluster", "--shards", 4, "--workers", 2, *flags))


def start_fleet(nodes: int, shards: int, tuning: Settings | None = None, etcd: bool = False, **settings: Any) -> Fleet:
    fleet = Fleet("fleet", nodes, tuning, shards=shards, etcd=[Etcd().start().url] if etcd else None, **settings).start()
    need(fleet.healthy(60), "the cluster did not start")
    return fleet


def settle(cluster: Operated) -> None:
    """Waits until the cluster has been healthy twice, a second and a half apart."""

    def stays_healthy() -> bool:
        if not cluster.healthy(0):
            return False
        time.sleep(1.5)
        return cluster.healthy(0)

    if not until(stays_healthy, 60):
        no_scene(f"not healthy: {cluster.complaints()[:2]}")


def confirmed_at(node: int, shards: int) -> int:
    """On how many shards a node's durable port confirms a write."""
    try:
        return sum(isinstance(reply, int) for reply in durable(node).many([("INCR", key) for key in keys_by_shard(shards)]))
    except OSError:
        return 0


def counted_mib(cluster: Cluster) -> float:
    """What the fullest worker counts against its limit, once it has had a second to report."""
    time.sleep(1)
    shards = cluster.status()["shards"]
    return (
        max(sum(int(it["memory_bytes"]) for it in shards if it["worker"] == worker) for worker in {it["worker"] for it in shards}) / 2**20
    )
