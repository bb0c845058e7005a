"""`tidemark up` as an operator sees it, with the disks, firewall and etcd around it.

Everything here must run in network and mount namespaces of its own, which `run.py` makes.
"""

import contextlib
import fcntl
import glob
import json
import os
import select
import signal
import struct
import subprocess
import time
from pathlib import Path

from resp import Connection, trusting

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = 2
READY_S = 60


def sh(*command, **options):
    return subprocess.run([str(word) for word in command], check=True, **options)


def is_healthy(status: dict[str, object]) -> bool:
    """As the promises mean it: a worker at its memory limit does not count."""
    return bool(status["healthy"] or status.get("healthy_but_for_memory"))


def until(condition, seconds, what):
    """Returns the first true value of `condition`, or fails."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(0.05)
    return value


def birth(pid):
    """When the process began, in ticks since boot."""
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rsplit(")", 1)[1].split()[19]
    except (FileNotFoundError, ProcessLookupError):
        return None


class Pid(int):
    """A process's id, which remembers when that process began. A busy machine gives an id out again within seconds."""

    def __init__(self, number):
        self.birth = birth(self)


def has_passed_on(pid):
    """Whether the id is no longer that of the process which was meant."""
    return isinstance(pid, Pid) and pid.birth != birth(pid)


def children_of(pid):
    found = []
    for task in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(task) as children:
            found += map(Pid, children.read().split())
    return found


def send_signal(pids, number):
    for pid in pids:
        try:
            if not has_passed_on(pid):
                os.kill(pid, number)
        except ProcessLookupError:
            pass


def thread_states(pid):
    try:
        tasks = [f"/proc/{pid}/task/{task}/stat" for task in os.listdir(f"/proc/{pid}/task")]
        return {Path(task).read_text().rsplit(")", 1)[1].split()[0] for task in tasks}
    except (FileNotFoundError, ProcessLookupError):
        return {"?"} if os.path.exists(f"/proc/{pid}") else set()


def is_dead(pid):
    return thread_states(pid) <= {"Z"} or has_passed_on(pid)


def pause(pids):
    send_signal(pids, signal.SIGSTOP)
    until(lambda: all(thread_states(pid) <= {"T", "Z"} for pid in pids), 20, "a pause")


def kill(pids):
    send_signal(pids, signal.SIGKILL)
    until(lambda: all(map(is_dead, pids)), 20, "a kill")


def host(node):
    return f"127.0.0.{10 + node}"


def drop(*rules, port=None):
    """Replaces the firewall. Each rule is (source addresses, destination addresses)."""
    only = f"tcp dport {port}" if port else ""
    firewall(f"ip saddr {{ {','.join(a)} }} ip daddr {{ {','.join(b)} }} {only} drop;" for a, b in rules)


def firewall(lines):
    chain = "chain c { type filter hook input priority 0; " + " ".join(lines) + " }"
    sh("nft", "-f", "-", input=f"table ip t\ndelete table ip t\ntable ip t {{ {chain}; }}\n", text=True)


def certify(directory):
    """A new authority and certificate, made as the operations guide says. Returns them as flags of `up`."""
    os.makedirs(directory)
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    for rest in ["-days 3650 -subj /CN=tidemark-ca -keyout ca.key -out ca.pem",
                 "-days 365 -subj /CN=tidemark -keyout tidemark.key -out tidemark.pem -CA ca.pem -CAkey ca.key "
                 "-addext basicConstraints=CA:false -addext subjectAltName=DNS:tidemark,IP:127.0.0.1"]:
        sh(*f"{new} {rest}".split(), cwd=directory, stderr=subprocess.DEVNULL)
    return dict(tls_ca=f"{directory}/ca.pem", tls_cert=f"{directory}/tidemark.pem", tls_key=f"{directory}/tidemark.key")


class Disk:
    """An ext4 file system on a loop device."""

    def __init__(self, image, path, size=1 << 30):
        self.image, self.path, self.size = image, path, size
        self.format()
        self.mount()

    def format(self):
        with open(self.image, "wb") as image:
            image.truncate(self.size)
        sh("mkfs.ext4", "-qF", "-m0", "-E", "lazy_journal_init=1", self.image)

    def mount(self):
        os.makedirs(self.path, exist_ok=True)
        sh("mount", "-o", "loop,noinit_itable", self.image, self.path)

    def unmount(self):
        attempt = lambda: subprocess.run(["umount", self.path], stderr=subprocess.DEVNULL).returncode == 0
        until(attempt, 20, f"{self.path} to be let go")

    def cut_power(self):
        """Stops the file system dead. Neither its dirty pages nor its open journal reach the device."""
        with open(f"{self.path}/canary", "w") as canary:
            canary.write("never synced")
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def lost_its_canary(self):
        """Whether the last cut really lost a write that was not synced."""
        canary = f"{self.path}/canary"
        if not os.path.exists(canary):
            return True
        lost = open(canary).read() != "never synced"
        os.remove(canary)
        return lost

    def fill(self):
        """Takes every free block: the large request leaves a few."""
        with open(f"{self.path}/filler", "wb") as file:
            for step in (1 << 30, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def free(self):
        os.remove(f"{self.path}/filler")
        # Or a power cut would bring it back, and the fault would never end.
        sh("sync", self.path)

    def freeze(self):
        sh("fsfreeze", "-f", self.path)

    def thaw(self):
        subprocess.run(["fsfreeze", "-u", self.path], stderr=subprocess.DEVNULL)


class Etcd:
    """Three members, on addresses that belong to no node."""

    HOSTS = ["127.0.0.50", "127.0.0.51", "127.0.0.52"]
    URLS = ",".join(f"http://{address}:2379" for address in HOSTS)

    def __init__(self, root):
        self.root, self.members = root, {}
        for member in range(3):
            self.start(member)

    def start(self, member):
        client, peer = (f"http://{self.HOSTS[member]}:{port}" for port in (2379, 2380))
        peers = ",".join(f"m{n}=http://{address}:2380" for n, address in enumerate(self.HOSTS))
        self.members[member] = subprocess.Popen(
            ["etcd", f"--name=m{member}", f"--data-dir={self.root}/etcd-{member}", f"--initial-cluster={peers}",
             f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
             f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop(self, member):
        self.members[member].kill()
        self.members[member].wait()


class Cluster:
    def __init__(self, binary, directory, **flags):
        self.binary, self.dir, self.flags = binary, directory, flags
        self.nodes, self.port = flags.get("nodes", 1), flags.get("port", 6379)
        self.up, self.tls = None, trusting(flags.get("tls_ca"))

    def command(self):
        flags = [word for name, value in self.flags.items() for word in (f"--{name.replace('_', '-')}", value) if word is not True]
        return [self.binary, "up", "--dir", self.dir, *map(str, flags)]

    def launch(self):
        with open(f"{self.dir}.log", "ab") as log:
            self.up = subprocess.Popen(self.command(), stdout=subprocess.PIPE, stderr=log, bufsize=0)

    def start(self):
        self.launch()
        while select.select([self.up.stdout], [], [], READY_S)[0] and (line := self.up.stdout.readline()):
            if line.startswith(b"ready"):
                return self
        raise AssertionError(f"no `ready` line; see {self.dir}.log")

    def stop(self, number=signal.SIGTERM):
        pids = self.pids()
        self.up.send_signal(number)
        exit_code = self.up.wait(30)
        assert all(map(is_dead, pids)), "a process outlived `up`"
        return exit_code

    def destroy(self):
        if self.up and self.up.poll() is None:
            pause([self.up.pid])
            kill(self.children() + [self.up.pid])
            self.up.wait()

    def children(self):
        return children_of(self.up.pid)

    def status(self):
        done = subprocess.run([self.binary, "status", "--dir", self.dir, "--json"], capture_output=True, timeout=30)
        return json.loads(done.stdout) if done.stdout else {"healthy": False, "processes": [], "shards": []}

    def wait_healthy(self, seconds=30):
        try:
            return until(lambda: is_healthy(status := self.status()) and status, seconds, "`healthy`")
        except AssertionError as error:
            error.add_note(f"load average {os.getloadavg()[0]:.0f}, problems: {self.status().get('problems', [])[:5]}")
            raise

    def pids(self, **wanted):
        """The living children of `up` that `status` describes so."""
        described = [p["pid"] for p in self.status()["processes"] if wanted.items() <= p.items()]
        return [pid for pid in self.children() if pid in described]

    def connect(self, node=0, protocol=2, timeout=15, offset=0, begins=True):
        return Connection((host(node), self.port + offset), protocol, timeout, tls=self.tls, begins=begins and offset == 0)
