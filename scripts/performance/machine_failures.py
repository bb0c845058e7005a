"""The main job on four `tidemark node`s, one of which is killed and started again in each minute."""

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

NODES = 4
# Seconds into each minute.
KILL_AT_S, RETURN_AT_S = 10, 30
TOTALS = ("sessions", "sessions_rolled_back", "lost_ops", "rollbacks", "wrong_answers", "errors", "unsent_ops", "answers_checked")


class Nodes:
    """Two copies and the default settings, with the workers that `tidemark up` would give each node."""

    binary = rig.TIDEMARK
    target = ("--cluster", f"127.0.0.10:{rig.PORT}")

    def __init__(self, directory: str) -> None:
        self.directory, self.config = directory, Path(directory, "cluster.toml")
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}
        workers = max(1, rates.WORKERS // NODES)
        nodes = (f"[[node]]\nid = {it}\naddress = '127.0.0.{10 + it}'\ndir = '{directory}/node-{it}'\n" for it in range(NODES))
        self.config.write_text(f"copies = 2\nworkers = {workers}\nport = {rig.PORT}\ndir = '{directory}'\n{''.join(nodes)}")

    def start(self, node: int) -> None:
        Path(self.directory, f"node-{node}").mkdir(exist_ok=True)
        command = [self.binary, "node", "--config", str(self.config), "--id", str(node)]
        environment = os.environ | {"TIDEMARK_INIT": "1", "XDG_STATE_HOME": f"{self.directory}/state-{node}"}
        with Path(self.directory, f"node-{node}.log").open("a") as log:
            self.supervisors[node] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def kill(self, node: int) -> None:
        """All its processes stop before any dies, so that none sees another's end. Its files stay."""
        supervisor = self.supervisors.pop(node)
        supervisor.send_signal(signal.SIGSTOP)
        children = children_of(supervisor.pid)
        for sent in (signal.SIGSTOP, signal.SIGKILL):
            for pid in (supervisor.pid, *children):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, sent)
        supervisor.wait()

    def pids(self) -> list[int]:
        return [pid for it in list(self.supervisors.values()) for pid in (it.pid, *children_of(it.pid))]

    def is_healthy(self) -> bool:
        status = subprocess.run([self.binary, "status", "--config", self.config, "--json"], capture_output=True)
        return bool(status.stdout and json.loads(status.stdout)["healthy"])


def children_of(parent: int) -> list[int]:
    pids = (int(it) for it in os.listdir("/proc") if it.isdigit())
    return [pid for pid in pids if rig.stat_fields(pid)[1:2] == [str(parent)]]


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
            for node in list(nodes.supervisors):
                nodes.kill(node)
    for minute, state in zip(range(minutes), states, strict=True):
        print(minute + 1, summary([tick for tick in report["timeline"] if tick["at_ms"] // 60_000 == minute]), state)
    rates.show(f"all {rates.offered(millions)}", report)
    calm = sum(tick["reply_p99_us"] < 1000 and tick["commit_p99_ms"] < 150 for tick in report["timeline"])
    print(f"ticks_inside_limits {calm}/{len(report['timeline'])}", *(f"{name} {report[name]}" for name in TOTALS))
