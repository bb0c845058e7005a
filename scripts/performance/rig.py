"""The things that are measured: a Tidemark cluster, a Redis Cluster, and the load on either."""

import binascii
import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIDEMARK = os.environ.get("TIDEMARK", str(ROOT / "target/release/tidemark"))
PORT = int(os.environ.get("PORT", 7379))
# Shrinks sessions and rates, for a small machine.
SCALE = float(os.environ.get("SCALE", 1))
SLOTS = 16384
# How far the fast cluster port is above the first.
CLUSTER_PORT = 6
PATIENCE_S = 120


def output(*command):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def scratch():
    return tempfile.TemporaryDirectory(prefix="tidemark-", dir=os.environ.get("TMPDIR", "/var/tmp"))


def wait_until(is_so, what):
    deadline = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.01)


def stat_fields(pid):
    """The fields of /proc/PID/stat from the third on, or none if the process has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def usage(pids):
    """CPU seconds, those of reaped children included, and resident bytes."""
    stats = [fields for fields in map(stat_fields, pids) if fields]
    ticks = sum(int(field) for fields in stats for field in fields[11:15])
    pages = sum(int(fields[21]) for fields in stats)
    return ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGESIZE")


def file_bytes(directory, suffix=""):
    """The sizes of the files in each directory below, while they come and go."""
    for parent, _, names in os.walk(directory):
        sizes = []
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes += [os.stat(f"{parent}/{name}").st_blocks * 512] * name.endswith(suffix)
        yield sizes


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)


def ask(*words):
    """The start of the reply to one command, in a session of its own."""
    with socket.create_connection(("127.0.0.1", PORT), PATIENCE_S) as link:
        link.sendall(encode(*words))
        return link.recv(4096)


def shard_of(tag, shards):
    return binascii.crc_hqx(str(tag).encode(), 0) % SLOTS * shards // SLOTS


def tag_on(shard, shards):
    return next(tag for tag in itertools.count() if shard_of(tag, shards) == shard)


class Tidemark:
    def __init__(self, directory, flags, binary):
        self.binary, self.flags, self.directory = binary, list(map(str, flags)), directory
        self.target = ["--dir", directory]
        self.up = None

    def start(self):
        """Returns the seconds until every shard serves."""
        log, began = Path(f"{self.directory}.log"), time.monotonic()
        with log.open("w") as file:
            command = [self.binary, "up", "--dir", self.directory, "--port", str(PORT), *self.flags]
            self.up = subprocess.Popen(command, stdout=file, stderr=file)
        wait_until(lambda: "\nready" in "\n" + log.read_text() or self.up.poll() is not None, "ready")
        if self.up.poll() is not None:
            raise RuntimeError(f"tidemark up failed: {log.read_text()}")
        return time.monotonic() - began

    def stop(self):
        self.up.terminate()
        self.up.wait()

    def status(self):
        return json.loads(output(self.binary, "status", "--dir", self.directory, "--json"))

    def workers(self):
        return [process for process in self.status()["processes"] if process["role"] == "worker"]

    def pids(self):
        return {self.up.pid, *(process["pid"] for process in self.status()["processes"])}

    def kill(self):
        pids = self.pids()
        for sent in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, sent)
        self.up.wait()
        wait_until(lambda: all(stat_fields(pid)[:1] in ([], ["Z"]) for pid in pids), "their end")


@contextlib.contextmanager
def tidemark(*flags, binary=TIDEMARK, prepare=contextlib.nullcontext):
    with scratch() as work, prepare(f"{work}/cluster"):
        cluster = Tidemark(f"{work}/cluster", flags, binary)
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()


def shape(copies):
    """The flags of `up` for so many copies. UP_FLAGS adds to them, such as `--workers 20`."""
    return [*(["--copies", copies, "--nodes", 4] if copies > 1 else []), *os.environ.get("UP_FLAGS", "").split()]


class Redis:
    binary = TIDEMARK
    target = ["--redis", f"127.0.0.1:{PORT}"]

    def __init__(self, directory):
        self.directory = directory

    def pids(self):
        return Path(self.directory, "pids").read_text().split()


@contextlib.contextmanager
def redis(masters, fsync="everysec", *server):
    script = ROOT / "scripts/redis-cluster.sh"
    with scratch() as work:
        output(script, "start", work, masters, fsync, PORT, *server)
        try:
            yield Redis(work)
        finally:
            output(script, "stop", work)


@contextlib.contextmanager
def one_redis():
    """One server that writes nothing to its disk, which is Redis at its fastest."""
    with scratch() as work, open(f"{work}/log", "w") as log:
        command = ["redis-server", "--port", str(PORT), "--bind", "127.0.0.1", "--save", ""]
        with subprocess.Popen(command, cwd=work, stdout=log) as server:
            try:
                Path(work, "pids").write_text(str(server.pid))
                wait_until(lambda: "Ready to accept" in Path(work, "log").read_text(), "Redis")
                yield Redis(work)
            finally:
                server.terminate()


def setting(name, workload):
    """A top-level number of a workload, which is the main job's if it is left out."""
    for file in (workload, "tidewater"):
        for line in (ROOT / f"workloads/{file}.toml").read_text().splitlines():
            if line.startswith(f"{name} ="):
                return int(line.split()[2])
    raise KeyError(name)


def bench(cluster, workload="tidewater", rate=None, seconds=15, flags=(), meanwhile=None):
    """Runs `tidemark bench`, and adds what the servers used to its report.

    `meanwhile` is called in a thread as the measured window opens, with the time of that.
    """
    warmup_s = min(8, seconds / 2)
    rate = setting("rate", workload) if rate is None else rate
    command = [cluster.binary, "bench", ROOT / f"workloads/{workload}.toml", *cluster.target, "--json"]
    command += ["--rate", int(rate * SCALE), "--sessions", int(setting("sessions", workload) * SCALE)]
    command += ["--seconds", seconds, "--warmup", warmup_s, *flags]
    with tempfile.TemporaryFile("w+") as report:
        load = subprocess.Popen(list(map(str, command)), stdout=report, stderr=subprocess.PIPE, text=True)
        said = list(itertools.takewhile(lambda line: "warming up" not in line, load.stderr))
        opens_at = time.monotonic() + warmup_s
        pids = cluster.pids()
        time.sleep(max(0, opens_at - time.monotonic()))
        helper = threading.Thread(target=meanwhile, args=[opens_at])
        helper.start()
        used = watch(cluster, pids, load, opens_at + seconds)
        said += load.stderr
        helper.join()
        if load.wait():
            report.seek(0)
            raise RuntimeError(f"bench failed: {''.join(said)[-400:]}{report.read()[:600]}")
        report.seek(0)
        return json.load(report) | used


def watch(cluster, pids, load, until):
    began, cpu_before, memory, disk = time.monotonic(), usage(pids)[0], [0], [0]
    while time.monotonic() < until and load.poll() is None:
        memory.append(usage(pids)[1])
        disk.append(sum(map(sum, file_bytes(cluster.directory))))
        time.sleep(max(0, min(1, until - time.monotonic())))
    cores = (usage(pids)[0] - cpu_before) / (time.monotonic() - began)
    return {"server_cores": cores, "memory_bytes": memory[1:], "disk_bytes": disk[1:]}


def loop_disks(count, size_bytes=16 << 30):
    """For `tidemark(prepare=…)`: gives each node a file system that can be frozen. Needs root."""

    @contextlib.contextmanager
    def prepare(directory):
        with contextlib.ExitStack() as mounts:
            for node in range(count):
                image, place = f"{directory}-{node}.img", f"{directory}/node-{node}"
                os.makedirs(place)
                with open(image, "w") as file:
                    file.truncate(size_bytes)
                output(shutil.which("mkfs.ext4") or "/sbin/mkfs.ext4", "-q", image)
                device = output("losetup", "--find", "--show", "--direct-io=on", image).strip()
                mounts.callback(output, "losetup", "--detach", device)
                output("mount", "-o", "noinit_itable", device, place)
                mounts.callback(output, "umount", "--lazy", place)
            yield

    return prepare


def certificates(directory):
    """Makes an authority and a certificate. Returns the authority's file and the flags for `up`."""
    ca, ca_key, cert, key = (f"{directory}/{name}.pem" for name in ("ca", "ca-key", "cert", "key"))
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1".split()
    signed = ["-CA", ca, "-CAkey", ca_key, "-addext", "basicConstraints=CA:FALSE"]
    signed += ["-addext", "subjectAltName=DNS:tidemark,IP:127.0.0.1"]
    for rest in (
        ["-subj", "/CN=authority", "-keyout", ca_key, "-out", ca],
        ["-subj", "/CN=tidemark", "-keyout", key, "-out", cert, *signed],
    ):
        subprocess.run(new + rest, check=True, capture_output=True)
    return ca, ["--tls-ca", ca, "--tls-cert", cert, "--tls-key", key]
