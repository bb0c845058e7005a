"""A real cluster of two shards. Keys tagged {b} are on node 0, and those tagged {a} on node 1.

Two nodes must both witness each commit, so it takes a third to commit without one, or to drain one.
"""

import errno
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import redis


def reserve_ports() -> tuple[int, socket.socket]:
    """Sixteen ports that no other test has. The claim is on one of them that no cluster uses.

    A worker also listens 330 and 660 ports higher, so the range is narrower than that.
    """
    while True:
        # Below the range that the kernel hands out, and above the Rust tests'.
        port = random.randrange(31_600, 31_920, 16)
        try:
            return port, socket.create_server(("127.0.0.1", port + 9))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


def until(condition: Callable[[], Any], limit_s: float = 60) -> None:
    deadline = time.monotonic() + limit_s
    while not condition():
        assert time.monotonic() < deadline, "what the scenario waits for did not happen"
        time.sleep(0.005)


@contextmanager
def paused(*pids: int) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        # The signal is sent at once, but each thread stops only when it next runs.
        stats = [stat for pid in pids for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
        until(lambda: all(") T " in stat.read_text() for stat in stats))
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Cluster:
    def __init__(self, *options: str, password: str | None = None, nodes: int = 2):
        self._binary = os.environ["TIDEMARK"]
        self._dir = tempfile.TemporaryDirectory()
        self._data = f"{self._dir.name}/data"
        self._password = password
        self.port, self._claim = reserve_ports()
        self.urls = [f"redis://127.0.0.{10 + node}:{self.port}" for node in range(2)]
        shape = ["--shards", "2", "--nodes", str(nodes), "--workers", str(nodes), "--port", str(self.port)]
        command = [self._binary, "up", "--dir", self._data, *shape, *options]
        if password is not None:
            Path(self._dir.name, "password").write_text(password)
            command += ["--password-file", f"{self._dir.name}/password"]
        self._command = command
        self._start()

    def _start(self) -> None:
        self.supervisor = subprocess.Popen(
            self._command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        if not any(line.startswith("ready") for line in self.supervisor.stdout):
            raise RuntimeError(f"{' '.join(self._command)} ended before it was ready")

    def operate(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._binary, *words, "--dir", self._data], capture_output=True, check=False, text=True)

    def status(self) -> Any:
        return json.loads(self.operate("status", "--json").stdout)

    def processes(self, role: str) -> list[dict[str, Any]]:
        """By node."""
        found = (process for process in self.status()["processes"] if process["role"] == role)
        return sorted(found, key=lambda process: process["node"])

    def unfinished_chains(self) -> int:
        return int(self.status()["chains"]["unfinished"])

    def drain(self, node: int) -> None:
        drain = self.operate("drain", str(node))
        assert drain.returncode == 0, drain.stderr

    def cluster_ports(self) -> list[tuple[str, int]]:
        """Where the workers take tokens."""
        return [(host.decode(), port) for _, _, (host, port, *_) in self.call(("TIDEMARK", "SLOTS"))]

    def pid(self, role: str, node: int) -> int:
        return self.processes(role)[node]["pid"]

    def ready_a_loss(self) -> Callable[[], None]:
        """Returns a function that takes {a}'s uncommitted work at once, if a crash costs a rollback."""
        worker = self.pid("worker", 1)
        return lambda: os.kill(worker, signal.SIGKILL)

    def begin_lost_work(self) -> None:
        """What follows on {a} is meant to stay uncommitted until that loss."""

    def call(self, *commands: tuple[Any, ...], node: int = 1) -> Any:
        """Runs commands on a connection of their own, with no library. Returns the last reply."""
        connection = redis.Connection(
            f"127.0.0.{10 + node}", self.port, password=self._password, socket_timeout=60
        )
        try:
            # Without this, a connection is answered only once its work is committed.
            for command in (("SESSION", "BEGIN"), *commands):
                connection.send_command(*command)
                reply = connection.read_response()
            return reply
        finally:
            connection.disconnect()

    def commit(self, *commands: tuple[Any, ...]) -> None:
        assert self.call(*commands, ("SESSION", "WAIT", 50_000)) == len(commands)

    def get(self, key: str) -> bytes | None:
        return self.call(("GET", key))

    def await_shard(self, key: str) -> None:
        """Waits for the key's shard to be back from a fault."""

        def is_read() -> bool:
            try:
                self.get(key)
            except redis.exceptions.TryAgainError:
                return False
            except redis.ResponseError as error:
                if not str(error).startswith("INDOUBT"):
                    raise
                return False
            return True

        until(is_read, 30)

    def replace(self) -> None:
        """Puts a new, empty cluster at the same addresses, as a restore begins by doing."""
        self.supervisor.send_signal(signal.SIGTERM)
        self.supervisor.communicate()
        shutil.rmtree(self._data)
        self._start()

    def stop(self) -> None:
        self.supervisor.send_signal(signal.SIGTERM)
        self.supervisor.communicate()
        self._claim.close()
        self._dir.cleanup()


class MirroredCluster(Cluster):
    """The same shards on three nodes, with two copies and mirrors."""

    def __init__(self, *options: str, password: str | None = None, nodes: int = 3):
        # With the usual lease, a busy machine would have the shards fail over to other nodes than a scenario names.
        # But a loss may take a lease to recover from, which must be well within a client's patience.
        flags = dict(zip(options[::2], options[1::2], strict=True)) | {"--copies": "2", "--lease-ms": "8000"}
        self._losses = 0
        super().__init__(*itertools.chain(*flags.items()), password=password, nodes=max(nodes, 3))

    def _start(self) -> None:
        super()._start()
        self.await_mirrors()

    def await_mirrors(self) -> None:
        until(lambda: (status := self.status())["healthy"] and all(shard["mirror"] is not None for shard in status["shards"]))

    def ready_a_loss(self) -> Callable[[], None]:
        """The mirror must die with the owner, and any other worker may be the mirror by then."""
        self.await_mirrors()
        workers = [worker["pid"] for worker in self.processes("worker")]

        def kill_together() -> None:
            for number, worker in itertools.product((signal.SIGSTOP, signal.SIGKILL), workers):
                os.kill(worker, number)
            self._losses += 1

        return kill_together

    def begin_lost_work(self) -> None:
        self.call(("SET", f"{{a}}mark:{self._losses}", 1))

    def has_committed_before_a_loss(self) -> bool:
        """It does so unasked when it replaces a mirror, which a stall of 40 ms is enough for."""
        marks = [f"{{a}}mark:{loss}" for loss in range(self._losses)]
        for mark in marks:
            self.await_shard(mark)
        return any(map(self.get, marks))
