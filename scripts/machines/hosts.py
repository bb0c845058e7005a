"""The list of hosts, and this host's place in it."""

import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

PORT = 6379
DURABLE_PORT = PORT + 5
METRICS_PORT = PORT + 2
ROLES = ("server", "etcd", "load", "watch")


class Line(NamedTuple):
    address: str
    role: str
    zone: str = ""


class Host:
    def __init__(self, arguments):
        self.lines = [Line(*line.split()) for line in arguments.hosts.read_text().splitlines() if line.strip()]
        for line in self.lines:
            if line.role not in ROLES:
                sys.exit(f"{line.address} has the role {line.role}, which is not one of {', '.join(ROLES)}")
        self.place = arguments.me
        self.address, self.role, self.zone = self.lines[self.place]
        # Its place among the hosts of its role: a server's node id, or a load host's part.
        self.rank = sum(line.role == self.role for line in self.lines[: self.place])
        self.tidemark = arguments.tidemark
        self.secrets, self.data, self.out = (it.absolute() for it in (arguments.secrets, arguments.data, arguments.out))
        self.config = self.data / "tidemark.toml"
        self.pids = self.data / "pids"
        for directory in (self.pids, self.out):
            directory.mkdir(parents=True, exist_ok=True)

    def all(self, role):
        return [line for line in self.lines if line.role == role]

    def gateway(self, node):
        return f"{self.all('server')[node].address}:{PORT}"

    def spawn(self, name, command):
        """Starts a program that outlives this one, and notes its pid for `stop`."""
        with open(self.out / f"{name}.log", "ab") as log:
            child = subprocess.Popen(
                [str(word) for word in command], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.pids / name).write_text(f"{child.pid} {start_time(child.pid)}")

    def spawn_step(self, step):
        before_step = sys.argv[: sys.argv.index("start")]
        self.spawn(step, [sys.executable, *before_step, step])


def start_time(pid):
    """Tells a process from a later one with its pid. It is `None` once the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]
