#!/usr/bin/env python3
"""Checks a cluster of `tidemark node` machines, which its config names, while someone else injects the faults.

Run it on a machine that suffers none. Every time in the record is from that machine's one clock. See README.md.
"""

import argparse
import gzip
import json
import math
import os
import pickle
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import contextmanager

from check import COMMITTED, LINEARIZABLE, NEEDLESS, PROGRESS, PROTOCOL, Checker
from cluster import is_healthy, until
from record import Load, read_lists, tags_of
from resp import Connection, code, trusting

CALM_S = 5
RECOVERY_S = 30
FAULTS_BEGIN, FAULTS_END = signal.SIGUSR1, signal.SIGUSR2


class Machines:
    """Stands in for `cluster.Cluster`, as far as one can without touching a process."""

    def __init__(self, binary, path):
        self.binary, self.path = binary, path
        with open(path, "rb") as file:
            config = tomllib.load(file)
        self.flags = {"shards": config.get("shards", 128), **config.get("tuning", {})}
        self.addresses = [(node["address"], node.get("port", config.get("port", 6379))) for node in config["node"]]
        self.nodes, self.password = len(self.addresses), None
        self.tls = trusting("tls" in config and os.path.join(os.path.dirname(path), config["tls"]["ca"]))
        if "password_file" in config:
            with open(os.path.join(os.path.dirname(path), config["password_file"])) as file:
                self.password = file.read().strip()

    def connect(self, node=0, protocol=2, timeout=15, offset=0):
        address, port = self.addresses[node]
        return Connection((address, port + offset), protocol, timeout, self.password, self.tls, begins=offset == 0)

    def status(self):
        done = subprocess.run([self.binary, "status", "--config", self.path, "--json"], capture_output=True, timeout=60)
        return json.loads(done.stdout) if done.stdout else {"healthy": False, "worldline": 0, "shards": []}

    def wait_healthy(self, seconds=RECOVERY_S):
        return until(lambda: is_healthy(status := self.status()) and status, seconds, "`healthy`")


@contextmanager
def noting(failures, promise):
    """A failure goes into the record, so that the rest of it is still checked."""
    try:
        yield
    except (AssertionError, OSError) as error:
        failures.append((promise, repr(error)))


def record(cluster, options):
    """Calm until the first signal, faults until the second, and calm again."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [FAULTS_BEGIN, FAULTS_END])
    first = cluster.wait_healthy()
    assert not any(read_lists(cluster).values()), "this cluster has been recorded before; start a new one"
    load, started, failures, counts = Load(cluster, options.seed), time.monotonic(), [], {}
    print(f"recording: send {os.getpid()} SIGUSR1 a few seconds before the first fault, and SIGUSR2 after the last", flush=True)
    signal.sigwait([FAULTS_BEGIN])
    calm = [(started, time.monotonic())]
    with noting(failures, NEEDLESS):
        assert cluster.status()["worldline"] == first["worldline"], "the world-line moved before the first fault"
    signal.sigwait([FAULTS_END])
    ended, last = time.monotonic(), None
    with noting(failures, PROGRESS):
        cluster.wait_healthy()
        counts["ms until healthy"] = round(1000 * (time.monotonic() - ended))
        # A fault that has just ended may still be reported.
        time.sleep(2)
        last, started = cluster.wait_healthy(), time.monotonic()
        time.sleep(CALM_S)
    with noting(failures, PROTOCOL):
        load.stop()
    if last:
        calm.append((started, time.monotonic()))
        counts["rollbacks"] = last["worldline"] - first["worldline"]
        with noting(failures, NEEDLESS):
            assert cluster.status()["worldline"] == last["worldline"], "the world-line moved after the last fault"
    max_loss_s = math.inf if options.wrong_clocks else cluster.flags.get("max_loss_ms", 1000) / 1000
    history = dict(sessions=load.sessions, statuses=load.statuses, calm=calm, max_loss_s=max_loss_s,
                   lists=read_lists(cluster), backups=[], failures=failures, counts=counts)
    with noting(failures, LINEARIZABLE):
        compare_lists(cluster, history)
    with gzip.open(options.record, "wb", compresslevel=1) as file:
        pickle.dump(history, file)
    return True


def compare_lists(cluster, history):
    for node in range(cluster.nodes):
        changed = [key for key, names in read_lists(cluster, node).items() if names != history["lists"][key]]
        assert not changed, f"at rest, node {node} gives other contents for {changed}"


def check(cluster, options):
    """Cut every machine's power between `record` and this, since it reads the lists again."""
    with gzip.open(options.record) as file:
        history = pickle.load(file)
    with noting(history["failures"], COMMITTED):
        cluster.wait_healthy()
        compare_lists(cluster, history)
    checker = Checker(history)
    checker.violations[:0] = history["failures"]
    checker.counts.update(history["counts"])
    checker.report()
    for proof in ["sessions rolled back", "RETRY answered"]:
        assert checker.counts[proof], f"the run proves little, with no {proof}"
    return not checker.violations


def serves(cluster, options):
    """For use while a machine is away: some gateway commits a write to every shard."""

    def commits(node):
        try:
            connection, tags = cluster.connect(node, timeout=1), tags_of(cluster, "probe")
            served = not any(code(connection.call("INCR", tag)) for tag in tags)
            return served and connection.call("SESSION", "WAIT", 900) == len(tags)
        except OSError:
            return False

    started = time.monotonic()
    until(lambda: any(map(commits, range(cluster.nodes))), options.seconds, "every shard to commit")
    print(f"every shard committed within {time.monotonic() - started:.1f} s")
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["record", "check", "serves"])
    parser.add_argument("--config", required=True, help="the cluster's config, with its secrets beside it")
    parser.add_argument("--binary", default=f"{sys.path[0]}/../target/release/tidemark")
    parser.add_argument("--record", default="record.pickle.gz", help="the file that `record` writes and `check` reads")
    parser.add_argument("--seed", type=int, default=1)
    # This avoids false alarms from promise 5, which assumes that clocks agree. It is off because it
    # drops that check. Give it if you will set a clock wrong. No gain was measured, and
    # journal/40-outside-check.md covers wrong clocks but not this flag.
    parser.add_argument("--wrong-clocks", action="store_true", help="clocks will disagree, which voids promise 5")
    parser.add_argument("--seconds", type=float, default=RECOVERY_S, help="how long `serves` keeps trying")
    options = parser.parse_args()
    step = {"record": record, "check": check, "serves": serves}[options.step]
    return step(Machines(options.binary, options.config), options)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
