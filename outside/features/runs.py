"""The job `features`: machines that run `tidemark node` fail under the older check's clients, `bench`, and those of `work`."""

import contextlib
import itertools
import json
import math
import os
import pickle
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

from cluster import Cluster, Etcd, drop, kill, send_signal, sh, until
from fleet import Fleet, recorded
from letter import WORKLOAD, rule
from record import tags_of
from resp import code

from . import work
from .clients import PORTS, SETTLE_S, RoutedSession, Router
from .history import Fate, History, Outage, State
from .rules import Judge, as_of

SEED = os.environ["OUTSIDE_SEED"]
# So that a rollback has something to take.
SLOW_COMMITS = {"checkpoint_ms": 200, "min_checkpoint_ms": 100}
# For the rules that count rollbacks: a worker that a busy machine starves is then not taken for a second failure.
LONG_LEASE = {"lease_ms": 2000}
SERVING_S = 30


class Faults:
    def __init__(self, fleet: Fleet, history: History, seed: str) -> None:
        self.fleet, self.history, self.dice = fleet, history, random.Random(seed)
        # A time by which each has all that was committed, and the arguments that restore it.
        self.backups: list[tuple[float, list[str]]] = []

    def play(self, *faults: Callable[[], None]) -> None:
        for fault in self.dice.sample(faults, len(faults)):
            print(f"{time.strftime('%T')} {time.monotonic():.3f} {fault.__name__}", file=sys.stderr, flush=True)
            fault()
            time.sleep(self.dice.choice([0.5, 1, 2]))

    def any_node(self) -> int:
        return self.dice.randrange(self.fleet.nodes)

    def pids(self, role: str) -> list[int]:
        named = [process["pid"] for process in self.fleet.wait_healthy()["processes"] if process["role"] == role]
        return [pid for pid in self.fleet.processes(self.fleet.running) if pid in named]

    def kill_worker(self) -> None:
        kill([self.dice.choice(self.pids("worker"))])

    def kill_gateway(self) -> None:
        kill([self.dice.choice(self.pids("gateway"))])

    def kill_coordinators(self) -> None:
        kill(self.pids("coordinator"))

    def pause_worker(self) -> None:
        send_signal(victim := [self.dice.choice(self.pids("worker"))], signal.SIGSTOP)
        time.sleep(self.dice.choice([0.3, 1.5, 4]))
        send_signal(victim, signal.SIGCONT)

    def restart_machine(self) -> None:
        self.fleet.stop(node := self.any_node())
        self.fleet.start(node)

    def drain_machine(self) -> None:
        self.fleet.wait_healthy()
        self.fleet.run("drain", node := self.any_node())
        self.fleet.run("drain", node, "--undo")

    def black_out(self) -> None:
        self.fleet.power_off()
        self.fleet.start()

    def back_up(self) -> None:
        self.fleet.wait_healthy()
        self.backups.append((time.monotonic(), [directory := f"{self.fleet.root}/backup-{len(self.backups)}"]))
        self.fleet.run("backup", directory)

    def note_moment(self) -> None:
        """Notes a cut of the archive, to be restored. It is the second one after now, since a cut is timed only after its commit."""

        def wait_for_cut(after: datetime) -> str:
            def newest() -> str:
                return str(self.fleet.wait_healthy(2 * SERVING_S)["archive"]["time"])

            until(lambda: datetime.fromisoformat(newest()) > after, 2 * SERVING_S, "a new cut of the archive")
            return newest()

        began, first = time.monotonic(), wait_for_cut(datetime.now(UTC))
        self.backups.append((began, [self.fleet.settings["archive"], "--at", wait_for_cut(datetime.fromisoformat(first))]))

    @contextlib.contextmanager
    def away(self, how: str, nodes: list[int]) -> Iterator[None]:
        """Clients still reach machines that are cut off: the place to get a stale answer."""
        fleet, processes = self.fleet, self.fleet.processes(nodes)
        inside = [fleet.hosts[node] for node in nodes] + [Etcd.HOSTS[member] for member in fleet.members(nodes)]
        outside = [address for address in (*fleet.hosts.values(), *Etcd.HOSTS) if address not in inside]
        if how == "pause":
            send_signal(processes, signal.SIGSTOP)
        else:
            drop((inside, outside), (outside, inside))
        if how == "power":
            fleet.power_off(*nodes)
        yield
        drop()
        fleet.start(*nodes) if how == "power" else send_signal(processes, signal.SIGCONT)

    def first_commits(self, node: int) -> list[float]:
        """How many seconds each shard takes to answer a write on the durable port."""

        def probe(key: str) -> float:
            while time.monotonic() < started + SERVING_S:
                with contextlib.suppress(OSError), contextlib.closing(self.fleet.connect(node, offset=PORTS["durable"])) as connection:
                    if not code(connection.call("INCR", key)):
                        return round(time.monotonic() - started, 3)
                time.sleep(0.05)
            return math.inf

        started, keys = time.monotonic(), tags_of(self.fleet, "probe")
        with ThreadPoolExecutor(len(keys)) as threads:
            return list(threads.map(probe, keys))

    def loss(self, what: str, how: str) -> Callable[[], None]:
        """The fault that takes away a `machine` or a `zone`, by `power`, `cut` or `pause`, until every shard serves without it."""

        def fault() -> None:
            self.fleet.wait_healthy(2 * SERVING_S)
            time.sleep(3)
            before, node, zones = self.fleet.wait_healthy(), self.any_node(), self.fleet.zones
            nodes = [other for other in zones if zones[other] == zones[node]] if what == "zone" else [node]
            shards = {shard for p in before["processes"] if p["role"] == "worker" and p["node"] in nodes for shard in p["shards"]}
            with self.away(how, nodes):
                commits_s = self.first_commits(next(other for other in self.fleet.hosts if other not in nodes))
            rollbacks = self.fleet.wait_healthy(2 * SERVING_S)["worldline"] - before["worldline"]
            self.history.outages.append(Outage(f"{fault.__name__} {nodes}", time.monotonic(), shards, rollbacks, commits_s))
            print(self.history.outages[-1], file=sys.stderr, flush=True)

        fault.__name__ = f"{how} {what}"
        return fault

    def storm(self) -> None:
        """Faults that overlap: a second machine or process goes before the first has been dealt with."""
        self.fleet.wait_healthy(2 * SERVING_S)
        first, second = self.dice.sample(range(self.fleet.nodes), 2)
        with self.away(self.dice.choice(["power", "cut", "pause"]), [first]):
            for _ in range(3):
                time.sleep(self.dice.choice([0, 0.05, 0.5, 2]))
                _, *children = self.fleet.processes([second])
                kill(self.dice.sample(children, min(2, len(children))))
            time.sleep(self.dice.choice([0, 3]))

    def empty_disk(self) -> None:
        self.fleet.wait_healthy(2 * SERVING_S)
        self.fleet.power_off(node := self.any_node())
        self.fleet.empty(node)
        self.fleet.start(node).wait_healthy(2 * SERVING_S)

    def losses(self, what: str) -> list[Callable[[], None]]:
        return [self.loss(what, how) for how in ("power", "cut", "pause")]

    def everything(self) -> list[Callable[[], None]]:
        of_processes = [*[self.kill_worker] * 8, self.kill_gateway, self.kill_coordinators, self.pause_worker]
        of_machines = [self.restart_machine, self.drain_machine, self.black_out, self.empty_disk, *self.losses("machine")]
        return [*of_processes, *of_machines, self.back_up, *[self.storm] * 4]


def judged(history: History, read: Callable[[], State], path: str) -> list[tuple[str, str]]:
    """Chains finish, keys expire and messages arrive "soon after faults end", so what is wrong has that long to come right."""
    deadline = time.monotonic() + SERVING_S
    while (violations := Judge(history, state := read()).violations()) and time.monotonic() < deadline:
        time.sleep(2)
    if violations:
        with open(path, "wb") as file:
            pickle.dump((history, state), file)
    return violations


def judged_backup(fleet: Fleet, history: History, began: float, backup: list[str]) -> list[tuple[str, str]]:
    path = f"{fleet.root}/restored-{began:.3f}"
    fresh = Cluster(fleet.binary, path, shards=5, workers=2, port=12000)
    try:
        sh(fleet.binary, "restore", *backup, "--dir", fresh.start().dir, stdout=sys.stderr, timeout=120)
        violations = judged(as_of(history, began), lambda: work.read_state(fresh.connect()), f"{path}.pickle")
        return [(promise, f"in {' '.join(backup)}: {how}") for promise, how in violations]
    finally:
        fresh.destroy()


class Bench(threading.Thread):
    """Native clients, by the low-level and the async API in turn, which judge their own answers. A run that a fault keeps from
    starting has no report."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(daemon=True)
        self.fleet, self.reports, self.is_stopping = fleet, list[dict[str, Any]](), False

    def run(self) -> None:
        for client in itertools.takewhile(lambda _: not self.is_stopping, itertools.cycle(["async", "reactor"])):
            flags = ["--client", client, "--sessions", "5000", "--rate", "20000", "--threads", "1", "--seconds", "15", "--overwrite"]
            flags += ["--cluster", "{}:{}".format(*random.choice(self.fleet.addresses)), "--password-file", f"{self.fleet.root}/password"]
            done = subprocess.run([self.fleet.binary, "bench", WORKLOAD, "--json", *flags], check=False, stdout=subprocess.PIPE)
            self.reports += [json.loads(done.stdout)] if done.stdout else []
            time.sleep(1)

    def violations(self) -> list[tuple[str, str]]:
        self.is_stopping = True
        self.join(2 * SETTLE_S)
        stuck = [("P47", "bench never ended")] if self.is_alive() else []
        return stuck + [("P47", str(report["complaints"])) for report in self.reports if report["wrong_answers"]]


@contextlib.contextmanager
def checked(fleet: Fleet, name: str, proofs: tuple[str, ...] = ()) -> Iterator[Faults]:
    """Keeps the clients at work during the body, and then judges their history. Each of `proofs` must have been counted."""
    history, seed = History(has_mirrors=fleet.tuning.get("mirrors", False)), f"{SEED}/{name}"
    fleet.wait_healthy()
    work.prepare(fleet.connect(offset=PORTS["durable"]))
    clients, subscribers = work.clients(fleet, history, seed)
    with recorded(fleet, seed, more=lambda load: [RoutedSession(load, f"routed{n}") for n in range(12)]) as older:
        older["has_memory_limit"] = "max_memory" in fleet.tuning
        # It takes `OOM` for a failure.
        bench = Bench(fleet)
        bench.is_stopping = older["has_memory_limit"]
        for thread in (*clients, *subscribers, bench):
            thread.start()
        try:
            yield (faults := Faults(fleet, history, seed))
            fleet.wait_healthy()
            time.sleep(3)
        finally:
            bench.is_stopping = True
            for client in clients:
                client.stopping.set()
        until(lambda: not any(client.is_alive() for client in clients), 2 * SETTLE_S, "the clients to end")
        violations = judged(history, lambda: work.read_state(fleet.connect(offset=PORTS["durable"])), f"{fleet.root}/history.pickle")
        for subscriber in subscribers:
            subscriber.stop()
        violations += bench.violations()
        violations += [violation for backup in faults.backups for violation in judged_backup(fleet, history, *backup)]
        counts = tally(history, [client.router for client in clients]) + sum((client.counts for client in clients), Counter[str]())
        counts["answers that bench checked"] = sum(report["answers_checked"] for report in bench.reports)
        print(f"{name}: {dict(sorted(counts.items()))}", *(f"  {promise} is broken: {how}" for promise, how in violations[:40]), sep="\n")
    assert not violations, Counter(promise for promise, _ in violations)
    for proof in ("chain FINAL", "INSUFFICIENT", "watch NEVER", "heard", "MOVED", "losses", "NOPERM", *proofs):
        assert counts[proof], f"the run proves little, with no {proof}"


def tally(history: History, routers: list[Router]) -> Counter[str]:
    counts = Counter(f"{call.kind} {call.fate.name}" for call in history.calls if call.kind != "read" or call.fate is Fate.FINAL)
    counts.update(heard=sum(len(subscription.heard) for subscription in history.subscriptions), subscriptions=len(history.subscriptions))
    counts.update(losses=len(history.losses))
    return sum((router.redirections for router in routers), counts)


def machines(cluster: Cluster, nodes: int, tuning: dict[str, Any], **settings: Any) -> Fleet:
    cluster.stop()
    settings |= {"copies": 2, "shards": 12, "acl_file": f"{cluster.dir}.acl"}
    with open(settings["acl_file"], "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(work.USERS)
    # Every run must see a loss, so it has mirrors only if it asks.
    tuning = {"mirrors": False} | tuning
    return Fleet(cluster.binary, f"{cluster.dir}-fleet", nodes, etcd=True, tuning=SLOW_COMMITS | tuning, **settings)


@rule()
def features_keep_their_promises_when_crashes_roll_back(cluster: Cluster) -> None:
    with machines(cluster, 3, LONG_LEASE | {"on_crash": "rollback"}, workers=2) as fleet, checked(fleet.start(), "rollback") as faults:
        faults.play(*faults.everything())


@rule()
def features_keep_their_promises_when_crashes_recover(cluster: Cluster) -> None:
    with machines(cluster, 3, LONG_LEASE, workers=2) as fleet, checked(fleet.start(), "recover") as faults:
        faults.play(*faults.everything())


@rule()
def features_keep_their_promises_while_shards_move(cluster: Cluster) -> None:
    with machines(cluster, 4, LONG_LEASE, workers=2) as fleet, checked(fleet.start(), "moves", ("moved within a pipeline",)) as faults:
        faults.play(*[faults.drain_machine] * 20, *faults.losses("machine"))


@rule()
def features_keep_their_promises_at_the_memory_limit(cluster: Cluster) -> None:
    tuning = {"on_crash": "rollback", "max_memory": "48MiB"}
    with machines(cluster, 3, tuning, workers=2) as fleet, checked(fleet.start(), "memory", ("OOM",)) as faults:
        hog, tags = fleet.connect(offset=PORTS["fast"]), tags_of(fleet, "hog")

        def fill(key: str) -> None:
            until(lambda: any(code(hog.call("RPUSH", key, "x" * 200_000)) == "OOM" for _ in range(20)), 60, "the limit")

        def free(key: str) -> None:
            until(lambda: not code(hog.call("DEL", key)), 60, "a deletion at the limit")

        for _ in range(6):
            # Only some workers are full, so that chains start on one that has room.
            for key in (full := faults.dice.sample(tags, 3)):
                fill(key)
            faults.play(faults.kill_worker, faults.pause_worker)
            for key in full:
                free(key)


@rule()
def a_lost_machine_costs_only_its_own_shards_operations_with_mirrors(cluster: Cluster) -> None:
    with machines(cluster, 4, LONG_LEASE | {"mirrors": True}) as fleet, checked(fleet.start(), "mirrors") as faults:
        faults.play(*faults.losses("machine") * 3, faults.back_up)


@rule()
def mirrors_break_no_promise_whatever_fails(cluster: Cluster) -> None:
    with machines(cluster, 3, LONG_LEASE | {"mirrors": True}, workers=2) as fleet, checked(fleet.start(), "mirrors-any") as faults:
        faults.history.has_mirrors = False
        faults.play(*faults.everything())


@rule()
def the_archive_restores_moments_between_any_faults(cluster: Cluster) -> None:
    os.mkdir(archive := f"{cluster.dir}-archive")
    fleet = machines(cluster, 3, LONG_LEASE | {"mirrors": True}, workers=2, archive=archive)
    with fleet, checked(fleet.start(), "archive", ("orders resent",)) as faults:
        faults.history.has_mirrors = False
        faults.play(*faults.everything(), *[faults.note_moment] * 5)
        faults.note_moment()


def without_a_zone(cluster: Cluster, name: str, tuning: dict[str, Any]) -> None:
    zones = {node: f"zone-{node % 3}" for node in range(6)}
    with machines(cluster, 6, LONG_LEASE | tuning, zones=zones) as fleet, checked(fleet.start(), name) as faults:
        faults.play(*faults.losses("zone") * 2)


@rule()
def every_shard_serves_without_one_zone(cluster: Cluster) -> None:
    without_a_zone(cluster, "zones", {})


@rule()
def a_lost_zone_costs_only_its_own_shards_operations_with_mirrors(cluster: Cluster) -> None:
    without_a_zone(cluster, "zones-mirrors", {"mirrors": True})
