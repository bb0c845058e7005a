"""The main job on four `tidemark node`s, one of which is killed and started again in each minute.

The first three also have a member of etcd, which dies and returns with its node.
"""

import contextlib
import json
import os
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import rates
import rig

NODES, ETCD_MEMBERS = 4, 3
ETCD_PORT, ETCD_PEER_PORT = rig.PORT + 998, rig.PORT + 999
# Seconds into each minute.
KILL_AT_S, RETURN_AT_S = 10, 30
TOTALS = ("sessions", "sessions_rolled_back", "lost_ops", "rollbacks", "wrong_answers", "errors", "unsent_ops", "answers_checked")


def address(node: int) -> str:
    return f"127.0.0.{10 + node}"


class Nodes:
    """Two copies and the default settings, with the workers that `tidemark up` would give each node."""

    binary = rig.TIDEMARK
    target = ("--cluster", f"{address(0)}:{rig.PORT}")

    def __init__(self, directory: str) -> None:
        self.directory, self.config = directory, Path(directory, "cluster.toml")
        self.running: dict[int, list[subprocess.Popen[bytes]]] = {}
        etcd = [f"http://{address(it)}:{ETCD_PORT}" for it in range(ETCD_MEMBERS)]
        lines = [
            "copies = 2",
            f"workers = {max(1, rates.WORKERS // NODES)}",
            f"port = {rig.PORT}",
            f"etcd = {etcd}",
            f"dir = '{directory}'",
        ]
        for node in range(NODES):
            lines += ["[[node]]", f"id = {node}", f"address = '{address(node)}'", f"dir = '{directory}/node-{node}'"]
            Path(directory, f"node-{node}").mkdir()
        self.config.write_text("\n".join(lines))

    def etcd_command(self, node: int) -> list[str]:
        members = ",".join(f"{it}=http://{address(it)}:{ETCD_PEER_PORT}" for it in range(ETCD_MEMBERS))
        clients, peers = (f"http://{address(node)}:{port}" for port in (ETCD_PORT, ETCD_PEER_PORT))
        command = ["etcd", "--pre-vote", "--name", str(node), "--data-dir", f"{self.directory}/etcd-{node}", "--initial-cluster", members]
        command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        return [*command, "--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]

    def start(self, node: int) -> None:
        commands = [self.etcd_command(node)] if node < ETCD_MEMBERS else []
        commands.append([self.binary, "node", "--config", str(self.config), "--id", str(node)])
        environment = os.environ | {"TIDEMARK_INIT": "1", "XDG_STATE_HOME": f"{self.directory}/state-{node}"}
        with Path(self.directory, f"node-{node}.log").open("a") as log:
            self.running[node] = [subprocess.Popen(it, stdout=log, stderr=log, env=environment) for it in commands]

    def kill(self, node: int) -> None:
        """All its processes stop before any dies, so that none sees another's end. Its files stay."""
        started = self.running.pop(node)
        pids = family_of(started)
        for sent in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, sent)
        for process in started:
            process.wait()

    def pids(self) -> list[int]:
        return family_of([process for started in self.running.values() for process in started])

    def is_healthy(self) -> bool:
        status = subprocess.run([self.binary, "status", "--config", self.config, "--json"], capture_output=True)
        return bool(status.stdout and json.loads(status.stdout)["healthy"])


def family_of(processes: list[subprocess.Popen[bytes]]) -> list[int]:
    """Their pids, and then their children's."""
    parents = [it.pid for it in processes]
    everyone = ((int(name), rig.stat_fields(name)) for name in os.listdir("/proc") if name.isdigit())
    return parents + [pid for pid, fields in everyone if fields and int(fields[1]) in parents]


def fail_in_turn(nodes: Nodes, opened_at: float, minute: int) -> str:
    """Kills a node and starts it again. Says how the cluster is at the minute's end."""
    node = minute % NODES
    for at_s, act in ((KILL_AT_S, nodes.kill), (RETURN_AT_S, nodes.start)):
        time.sleep(max(0, opened_at + 60 * minute + at_s - time.monotonic()))
        act(node)
    time.sleep(max(0, opened_at + 60 * (minute + 1) - 1 - time.monotonic()))
    return f"memory_gb {rig.usage(nodes.pids())[1] / 1e9:.1f}{'' if nodes.is_healthy() else ' UNHEALTHY'}"


def summary(ticks: list[Any]) -> str:
    """The generator keeps a p99 for each tick of its timeline, so these are the median tick's and the worst's."""

    def spread(name: str, unit: float, digits: int) -> str:
        values = [tick[name] / unit for tick in ticks]
        return f"{statistics.median(values):.{digits}f}/{max(values):.0f}"

    rate = statistics.mean(tick["ops_per_s"] for tick in ticks) / rates.MILLION
    return f"{rate:.2f}M/s reply_ms {spread('reply_p99_us', 1000, 1)} commit_ms {spread('commit_p99_ms', 1, 0)}"


def machine_failures(minutes: int = 15, millions: float = 6) -> None:
    """[MINUTES MILLIONS]  the main job while a node is down for 20 s of each minute; a minute's p99s print as median/worst tick"""
    states: list[str] = []
    with rig.scratch() as work:
        nodes = Nodes(work)

        def meanwhile(opened_at: float) -> None:
            states.extend(fail_in_turn(nodes, opened_at, minute) for minute in range(minutes))

        try:
            for node in range(NODES):
                nodes.start(node)
            rig.wait_until(nodes.is_healthy, "a healthy cluster")
            flags = os.environ.get("BENCH_FLAGS", "").split()
            report = rig.bench(nodes, rate=millions * rates.MILLION, seconds=60 * minutes, flags=flags, meanwhile=meanwhile)
        finally:
            for node in list(nodes.running):
                nodes.kill(node)
    for minute, state in zip(range(minutes), states, strict=True):
        print(minute + 1, summary([tick for tick in report["timeline"] if tick["at_ms"] // 60_000 == minute]), state)
    reply, commit = report["reply_us"], report["commit_ms"]
    print(f"all: {report['ops_per_s'] / rates.MILLION:.2f}M/s reply_us", reply, "commit_ms", commit)
    calm = sum(tick["reply_p99_us"] < 1000 and tick["commit_p99_ms"] < 150 for tick in report["timeline"])
    print(f"ticks_inside_limits {calm}/{len(report['timeline'])}", *(f"{name} {report[name]}" for name in TOTALS))
