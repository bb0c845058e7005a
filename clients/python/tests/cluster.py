"""A real cluster of two nodes. Keys tagged {b} are on node 0, and those tagged {a} on node 1."""

import errno
import json
import os
import random
import signal
import socket
import subprocess
import tempfile


def reserve_ports() -> tuple[int, socket.socket]:
    """Twenty ports that no other test has. The claim is on one of them that no cluster uses."""
    while True:
        # Below the range that the kernel hands out, and above the Rust tests'.
        port = random.randrange(31_600, 32_700, 20)
        try:
            return port, socket.create_server(("127.0.0.1", port + 9))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class Cluster:
    def __init__(self, *options: str):
        self._binary = os.environ["TIDEMARK"]
        self._dir = tempfile.TemporaryDirectory()
        port, self._claim = reserve_ports()
        self.urls = [f"redis://127.0.0.{10 + node}:{port}" for node in range(2)]
        shape = ["--shards", "2", "--nodes", "2", "--workers", "2", "--port", str(port)]
        command = [self._binary, "up", "--dir", self._dir.name, *shape, *options]
        self._up = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        if not any(line.startswith("ready") for line in self._up.stdout):
            raise RuntimeError(f"{' '.join(command)} ended before it was ready")

    def pid(self, role: str, node: int) -> int:
        status = subprocess.check_output(
            [self._binary, "status", "--dir", self._dir.name, "--json"]
        )
        processes = json.loads(status)["processes"]
        return next(p["pid"] for p in processes if (p["role"], p["node"]) == (role, node))

    def stop(self) -> None:
        self._up.send_signal(signal.SIGTERM)
        self._up.communicate()
        self._claim.close()
        self._dir.cleanup()
