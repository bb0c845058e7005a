#!/usr/bin/env python3
"""Offers the main job's mix from many clients to nodes on this machine, and counts what each operation costs.

    scripts/many_clients.py target/release/tidemark --nodes 16 --clients 1000 --rate 480000

Packets are counted for the whole network namespace, so run nothing else in it. Further arguments go to `tidemark up`.
"""

import argparse
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads/tidewater.toml"
WARMUP_S = 5


def packets() -> int:
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def processor_s(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / 100


def workers_of(up: int) -> list[int]:
    listed = subprocess.check_output(["ps", "-eo", "pid=,ppid=,args="], text=True)
    rows = [line.split(maxsplit=2) for line in listed.splitlines()]
    family = {str(up)} | {pid for pid, parent, _ in rows if parent == str(up)}
    return [int(pid) for pid, parent, words in rows if parent in family and "/worker" in words]


def two_hop_replies() -> int:
    with urllib.request.urlopen("http://127.0.0.10:6381/metrics") as page:
        found = re.search(r"^tidemark_two_hop_replies_total (\d+)", page.read().decode(), re.MULTILINE)
    return int(found[1]) if found else 0


def measure(args: argparse.Namespace, directory: str, workers: list[int]) -> None:
    command = [args.binary, "bench", WORKLOAD, "--dir", directory, "--couriers=0", "--sessions=200000"]
    command += [f"--threads={args.clients}", f"--rate={args.rate}", f"--seconds={args.seconds}", f"--warmup={WARMUP_S}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout
        for line in bench.stdout:
            if "warming up" in line:
                break
            print(line, end="")

        def counts() -> list[float]:
            return [packets(), sum(map(processor_s, workers)), processor_s(bench.pid), two_hop_replies()]

        time.sleep(WARMUP_S)
        before = counts()
        time.sleep(args.seconds)
        sent, workers_s, clients_s, replies = (new - old for new, old in zip(counts(), before, strict=True))
        report = bench.stdout.read()
    print(*(it for it in report.splitlines() if it.startswith(("rate", "reply", "commit", "checked", "E"))), sep="\n")
    rate = re.search(r"^rate +([\d,]+)", report, re.MULTILINE)
    if bench.returncode or not rate:
        raise SystemExit(report)
    done = int(rate[1].replace(",", "")) * args.seconds
    print(
        f"each op    {sent / done:.2f} packets, {workers_s / done * 1e6:.1f} µs of workers,",
        f"{clients_s / done * 1e6:.1f} µs of clients, {replies / done:.0%} in two hops",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    for name, default in [("nodes", 16), ("clients", 1000), ("rate", 480_000), ("seconds", 5)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    args, rest = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [args.binary, "up", "--dir", directory, "--copies=2", "--gateway-threads=1", *rest]
        command += [f"--nodes={args.nodes}", f"--workers={args.nodes}", f"--shards={8 * args.nodes}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
            try:
                if not up.stdout or not any(line.startswith("ready") for line in up.stdout):
                    raise SystemExit("the cluster did not start")
                measure(args, directory, workers_of(up.pid))
            finally:
                up.terminate()
                up.communicate()


if __name__ == "__main__":
    main()
