"""The main job's mix from every load host, with every answer checked, and the history checker."""

import collections
import gzip
import json
import socket
import statistics
import subprocess
import sys
import time
import zlib

from hosts import DURABLE_PORT

WARMUP_S = 3
# What each adds to the main job, for so many servers. In `even` no key is hot, so it shows what the
# cluster's size alone costs.
MIXES = {
    "main": lambda servers: "",
    "realms": lambda servers: "[world]\nrealms = 16\n",
    "even": lambda servers: f"[world]\nboards = {64 * servers}\nqueues = {16 * servers}\n[skew]\nother = 0\nboard = 0\nqueue = 0\n",
}
# A rate is *carried* if this share of it is answered in time, and reply p99 is under the limit in
# most ticks of 100 ms. So a stall of the network does not decide it, but a queue that grows does.
CARRIED_SHARE = 0.98
CARRIED_REPLY_MS = 250
SHARES_TO_TRY = (0.85, 0.7, 0.55, 0.4, 0.25)


def coarsen(tick):
    """Rounds a tick's times up by a sixteenth at most, so that hundreds of parts' files are small."""
    for histogram in tick.values():
        if isinstance(histogram, dict):
            counts = collections.Counter()
            for top, count in histogram["buckets"]:
                counts[top | (1 << max(0, top.bit_length() - 5)) - 1] += count
            histogram["buckets"] = sorted(counts.items())


def run_part(host, arguments, name, rate):
    """Runs this host's part, keeps its report with the time at which it began to measure, and returns it."""
    servers, parts = len(host.all("server")), len(host.all("load"))
    workload = host.data / "workload.toml"
    workload.write_text(f"churn_per_s = {arguments.sessions * servers // 1500}\n" + MIXES[arguments.mix](servers))
    flags = {
        "cluster": host.gateway(host.rank % 3),
        "password-file": host.secrets / "password",
        "part": f"{host.rank}/{parts}",
        "seed": zlib.crc32(name.encode()),
        "sessions": arguments.sessions * servers,
        "rate": rate * servers,
        "in-flight": arguments.in_flight * servers // (parts * arguments.threads),
        "warmup": WARMUP_S,
        "seconds": arguments.seconds,
        "threads": arguments.threads,
        "writes-per-s": arguments.writes_per_s,
    }
    command = [host.tidemark, "bench", workload, "--overwrite", "--json"] + ["--forwarded"] * arguments.forwarded
    command += [f"--{flag}={value}" for flag, value in flags.items() if value is not None]
    printed, began, called = host.data / "report.json", None, time.time()
    with open(printed, "w") as stdout, open(host.out / f"{name}.log", "w", buffering=1) as log:
        bench = subprocess.Popen(command, stdout=stdout, stderr=subprocess.PIPE, text=True)
        for line in bench.stderr:
            log.write(line)
            if "warming up" in line:
                began = time.time() + WARMUP_S
    has_failed = bench.wait() != 0
    if printed.stat().st_size:
        part = json.loads(printed.read_text())
        kept = {"part": part["part"]} if "part" in part else part
        if "part" in part:
            for tick in part["part"]["tally"]["ticks"]:
                coarsen(tick)
        run = {"began": began, "servers": servers, "rate": rate, "report": kept}
        (host.out / f"{name}.run.gz").write_bytes(gzip.compress(json.dumps(run).encode()))
    if has_failed:
        sys.exit(f"{name}: " + (host.out / f"{name}.log").read_text()[-400:])
    if host.rank == 0:
        reply, commit = part["reply_us"], part["commit_ms"]
        print(
            f"{name}, part 0: {part['ops_per_s'] * parts // servers}/s a server, reply {reply['p50'] / 1e3:.1f}/{reply['p99'] / 1e3:.0f} ms,"
            f" commit {commit['p50']:.0f}/{commit['p99']:.0f} ms, {part['rollbacks']} rollbacks;"
            f" load {part['load_s']:.0f} s, audit {part['audit_s']:.0f} s, {time.time() - called:.0f} s in all"
        )
    return part


def offer(host, arguments):
    """offers one rate; 0 is as fast as it goes"""
    if host.role == "load":
        run_part(host, arguments, arguments.name, arguments.rate)


def find_highest(host, arguments):
    """runs as fast as it goes, and then at falling shares of that rate until one is carried"""
    if host.role != "load":
        return
    name = f"{arguments.name}-flat-out"
    ceiling = sum(share(host, name, run_part(host, arguments, name, 0)["ops_per_s"])) / len(host.all("server"))
    for fraction in SHARES_TO_TRY:
        rate = int(round(ceiling * fraction, -2))
        name = f"{arguments.name}-{rate}"
        part = run_part(host, arguments, name, rate)
        reply_ms = statistics.median(tick["reply_p99_us"] for tick in part["timeline"]) / 1e3
        answered, offered, replies_ms = zip(*share(host, name, (part["ops_per_s"], part["offered_ops_per_s"], reply_ms)))
        if sum(answered) >= CARRIED_SHARE * sum(offered) and statistics.median(replies_ms) < CARRIED_REPLY_MS:
            if host.rank == 0:
                print(f"{arguments.name}: {ceiling:.0f}/s a server flat out, and {rate}/s is carried")
            return
    sys.exit("no rate was carried")


def share(host, name, figure):
    """Every part's figure, by way of a hash in the cluster itself. Use each name once."""
    key, parts = f"bench:shared:{name}", len(host.all("load"))
    with socket.create_connection((host.all("server")[host.rank % 3].address, DURABLE_PORT), 60) as link:
        replies = link.makefile("rb")

        def call(*words):
            link.sendall(f"*{len(words)}\r\n".encode() + b"".join(f"${len(word)}\r\n{word}\r\n".encode() for word in words))
            return read_reply(replies)

        call("AUTH", (host.secrets / "password").read_text().strip())
        call("HSET", key, str(host.rank), json.dumps(figure))
        for _ in range(600):
            figures = call("HGETALL", key)[1::2]
            if len(figures) == parts:
                return [json.loads(figure) for figure in figures]
            time.sleep(0.2)
    sys.exit(f"only {len(figures)} of {parts} parts finished {name}")


def read_reply(replies):
    line = replies.readline().strip()
    if line.startswith(b"*"):
        return [read_reply(replies) for _ in range(int(line[1:]))]
    if line.startswith(b"$"):
        return replies.readline().strip()
    if not line or line.startswith(b"-"):
        sys.exit(f"the gateway answered {line!r}")
    return line


def check(host, arguments):
    """on the watch host, records sessions while faults are injected, and checks their history"""
    if host.role != "watch":
        return None
    gateways = ",".join(host.gateway(node) for node in arguments.gateways)
    command = [host.tidemark, "chaos", "--cluster", gateways, "--password-file", host.secrets / "password"]
    command += ["--dir", host.data / f"history-{arguments.name}", f"--seconds={arguments.seconds}", f"--rate={arguments.rate}"]
    command += ["--forwarded"] * arguments.forwarded
    with open(host.out / f"{arguments.name}.check", "w") as log:
        code = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
    print((host.out / f"{arguments.name}.check").read_text()[-2000:])
    return code
