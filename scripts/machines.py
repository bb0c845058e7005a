"""Takes the measurements of docs/scaling.md, on a list of hosts.

    python3 scripts/machines.py --hosts FILE --me LINE --secrets DIR --data DIR --out DIR STEP
    python3 scripts/machines.py report DIR NAME...

Run each step on every host at about the same time, by whatever means you have, and inject faults likewise.
A host does the part that its role gives it. Then gather the `--out` directories under one, for `report`.

Each line of the hosts' file has an address, a role and a zone. A host of any other role does nothing.

    server   runs a node. The first three also run the coordinators, so put them in different zones
    etcd     runs a member of etcd
    load     runs a part of the load generator
    watch    runs the history checker, and asks for the status. There is one
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

Options = argparse.Namespace
PORT = 6379
FAST_CLUSTER_PORT = PORT + 6
PORTS_PER_NODE = 1000
# What `usage` counts. All but the last are reported as percentages of a host's processor time.
USES = ("tidemark", "its system calls", "other programs", "disk", "stolen", "idle", "packets sent a second")


class Host(NamedTuple):
    address: str
    role: str
    zone: str


def hosts(o: Options, role: str) -> list[Host]:
    return [host for host in o.all if host.role == role]


def spawn(o: Options, name: str, *command: object) -> None:
    """Starts a program that outlives this step, and notes it for `erase`."""
    environment = {**os.environ, "XDG_STATE_HOME": str(o.out / "state"), "NO_COLOR": "1", "TIDEMARK_INIT": "1"}
    with open(o.out / f"{name}.log", "a") as log:
        words = [str(word) for word in command]
        child = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True)
    (o.out / f"{name}.pid").write_text(f"{child.pid} {start_time(child.pid)}")


def start_time(pid: int) -> str | None:
    """Tells a process from a later one with its id."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[19]
    return None


def configure(o: Options) -> None:
    """Writes the cluster's config."""
    servers = hosts(o, "server")
    lines = [
        f"shards = {8 * len(servers) * o.nodes}",
        f"workers = {o.workers}",
        f"etcd = {[f'http://{member.address}:2379' for member in hosts(o, 'etcd')]}",
        f"peer_secret_file = '{o.secrets}/peer-secret'",
        f"password_file = '{o.secrets}/password'",
        "[tuning]",
        *o.tuning,
    ]
    for node, host in enumerate(servers * o.nodes):
        port = PORT + node // len(servers) * PORTS_PER_NODE
        lines += ["[[node]]", f"id = {node}", f"address = '{host.address}'", f"zone = '{host.zone}'"]
        lines += [f"port = {port}", f"dir = '{o.data}/cluster/{node}'"]
    o.config.write_text("\n".join(lines) + "\n")


def start(o: Options) -> None:
    """Starts this host's nodes or member of etcd, and a record of how busy it is."""
    spawn(o, "usage", sys.executable, __file__, "usage")
    if o.me.role == "server":
        for node in re.findall(rf"id = (\d+)\naddress = '{re.escape(o.me.address)}'", o.config.read_text()):
            (o.data / "cluster" / node).mkdir(parents=True, exist_ok=True)
            spawn(o, f"node-{node}", o.tidemark, "node", "--config", o.config, "--id", node)
    if o.me.role == "etcd":
        peers = ",".join(f"{member.address}=http://{member.address}:2380" for member in hosts(o, "etcd"))
        client, peer = (f"http://{o.me.address}:{port}" for port in (2379, 2380))
        urls = [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
        urls += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}", f"--initial-cluster={peers}"]
        spawn(o, "etcd", "etcd", "--pre-vote", "--name", o.me.address, "--data-dir", o.data / "cluster", *urls)


def erase(o: Options) -> None:
    """Kills what `start` started, and deletes its data."""
    for note in o.out.glob("*.pid"):
        pid, began = note.read_text().split()
        if start_time(int(pid)) == began:
            os.kill(int(pid), signal.SIGSTOP)
            children = [child for task in Path(f"/proc/{pid}/task").glob("*/children") for child in task.read_text().split()]
            for process in [*children, pid]:
                os.kill(int(process), signal.SIGKILL)
        note.unlink()
    time.sleep(1)
    for note in o.out.glob("*.mount"):
        note.unlink()
    for directory in (o.data / "cluster", o.out / "state"):
        with suppress(FileNotFoundError):
            shutil.rmtree(directory)


def healthy(o: Options) -> None:
    """Waits until the cluster is healthy."""
    began = time.time()
    while o.me.role == "watch":
        answer = subprocess.run([o.tidemark, "status", "--json", "--config", o.config], capture_output=True, check=False)
        status = json.loads(answer.stdout or "{}")
        if status.get("healthy"):
            print(f"healthy after {time.time() - began:.1f} s: leader {status['leader']}, world-line {status['worldline']}")
            return
        if time.time() > began + o.seconds:
            sys.exit(f"not healthy: {status.get('problems', answer.stderr)}"[:2000])
        time.sleep(0.3)


def record(o: Options, suffix: str, *command: object) -> None:
    """Runs `tidemark` against the cluster, and keeps what it prints."""
    errors = o.out / f"{o.name}.{suffix}.err"
    words = [str(word) for word in (o.tidemark, *command, "--password-file", o.secrets / "password", *o.flags)]
    with open(o.out / f"{o.name}.{suffix}", "w") as out, open(errors, "w") as err:
        if subprocess.run(words, stdout=out, stderr=err, env={**os.environ, "NO_COLOR": "1"}, check=False).returncode:
            sys.exit(f"{o.name} failed: {errors.read_text()[-500:]}")


def load(o: Options) -> None:
    """Runs this host's part of `tidemark bench`, with the workload and flags that follow the name."""
    if o.me.role == "load":
        parts, first = hosts(o, "load"), hosts(o, "server")[0].address
        target = ["--redis", f"{first}:{FAST_CLUSTER_PORT}"] if o.plain else ["--cluster", f"{first}:{PORT}"]
        record(o, "part", "bench", *target, "--part", f"{parts.index(o.me)}/{len(parts)}", "--seed", 7, "--overwrite", "--json")


def check(o: Options) -> None:
    """Runs `tidemark chaos --cluster` through the first six servers, with the flags that follow the name."""
    if o.me.role == "watch":
        gateways = ",".join(f"{host.address}:{PORT}" for host in hosts(o, "server")[:6])
        record(o, "check", "chaos", "--cluster", gateways, "--dir", o.data / o.name)
        print((o.out / f"{o.name}.check").read_text())


def usage(_: Options) -> None:
    """Prints the time and the counters of `USES`, every second."""
    while True:
        user, nice, system, idle, disk, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        own = [0, 0]
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                name, rest = stat.read_text().rsplit(")", 1)
                if name.endswith("(tidemark"):
                    own = [total + int(ticks) for total, ticks in zip(own, rest.split()[11:13], strict=True)]
        other = user + nice + system + irq + soft_irq - sum(own)
        names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
        print(round(time.time(), 1), *own, other, disk, stolen, idle, counts[names.index("OutSegs")], flush=True)
        time.sleep(1)


def time_spent(logs: list[Path], begin: float, end: float) -> str:
    """The median host's share of each use, with that of the host at nine tenths and of the highest."""
    hosts: list[list[float]] = []
    for log in logs:
        rows = [[float(word) for word in line.split()] for line in log.read_text().splitlines()]
        rows = [row for row in rows if begin <= row[0] <= end]
        if len(rows) > 1:
            seconds, *ticks, packets = (last - first for first, last in zip(rows[0], rows[-1], strict=True))
            hosts.append([*(100 * it / sum(ticks) for it in ticks), packets / seconds])
    columns = [sorted(column) for column in zip(*hosts, strict=True)]
    figures = [
        f"{name} {it[len(it) // 2]:.0f} ({it[len(it) * 9 // 10]:.0f}, {it[-1]:.0f})" for name, it in zip(USES, columns, strict=False)
    ]
    return ", ".join(figures) or "not recorded"


def report(o: Options) -> None:
    """Joins the parts of each run, and prints its figures."""
    for name in o.names:
        parts = sorted(o.dir.glob(f"*/{name}.part"))
        merged = subprocess.run([o.tidemark, "bench-merge", "--json", *parts], stdout=subprocess.PIPE, check=False)
        if not merged.stdout:
            continue
        run = json.loads(merged.stdout)
        stamp, warmup = re.findall(r"(\S+Z) .*warming up for ([\d.]+)s", Path(f"{parts[0]}.err").read_text())[0]
        begin = datetime.fromisoformat(stamp).timestamp() + float(warmup)
        counts = "ops_per_s offered_ops_per_s rollbacks sessions_rolled_back lost_ops answers_checked wrong_answers errors complaints"
        print(f"{name}, from {begin:.1f}:", *(f"{key}={run[key]}" for key in counts.split()))
        print("  reply_us", run["reply_us"], "commit_ms", run["commit_ms"])
        for role, files in (("servers", o.dir.glob("*/node-*.log")), ("load", parts)):
            logs = sorted({file.with_name("usage.log") for file in files})
            print(f"  {role}:", time_spent(logs, begin, begin + run["seconds"]))
        if o.by_second:
            seconds = [[tick for tick in run["timeline"] if tick["at_ms"] // 1000 == at] for at in range(int(run["seconds"]))]
            print("  thousands of operations", *(round(statistics.mean(t["ops_per_s"] for t in s) / 1e3) for s in seconds))
            print("  worst reply p99, ms", *(round(max(t["reply_p99_us"] for t in s) / 1e3) for s in seconds))
            print("  worst commit p99, ms", *(round(max(t["commit_p99_ms"] for t in s)) for s in seconds))


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    top.add_argument("--hosts", type=Path)
    top.add_argument("--me", type=int, help="this host's line in that file, from 0")
    top.add_argument("--secrets", type=Path, help="holds `peer-secret` and `password`, the same on every host")
    top.add_argument("--data", type=Path, help="for this host's data")
    top.add_argument("--out", type=Path, help="for its logs and results")
    top.add_argument("--tidemark", default="target/release/tidemark", help="the binary")
    steps = top.add_subparsers(metavar="STEP", required=True)

    def step(function: Callable[[Options], None]) -> Callable[..., Any]:
        added = steps.add_parser(function.__name__, help=function.__doc__, description=function.__doc__)
        added.set_defaults(step=function)
        return added.add_argument

    option = step(configure)
    option("--workers", type=int, default=1, help="on each node")
    option("--nodes", type=int, default=1, help="on each server, with eight shards each")
    option("tuning", nargs="*", metavar="SETTING=VALUE")
    step(start)
    step(healthy)("--seconds", type=float, default=90)
    for function in (load, check):
        option = step(function)
        if function is load:
            option("--plain", action="store_true", help="send plain commands to the fast cluster ports")
        option("name", help="for the results")
        option("flags", nargs=argparse.REMAINDER)
    step(erase)
    step(usage)
    option = step(report)
    option("--by-second", action="store_true", help="also give each second's rate, and the worst p99s of its tenths")
    option("dir", type=Path)
    option("names", nargs="+")
    return top


if __name__ == "__main__":
    options = parser().parse_args()
    if options.step not in (report, usage):
        if None in (options.hosts, options.me, options.secrets, options.data, options.out):
            parser().error("this step needs --hosts, --me, --secrets, --data and --out")
        options.secrets, options.data, options.out = (path.resolve() for path in (options.secrets, options.data, options.out))
        options.all = [Host(*line.split()) for line in options.hosts.read_text().splitlines()]
        options.me, options.config = options.all[options.me], options.out / "tidemark.toml"
        if options.me.role not in ("server", "etcd", "load", "watch"):
            sys.exit()
    options.step(options)
