"""Clients at their most awkward: attempts that arrive after a rollback, writes at the memory limit, and redis-py at its defaults."""

import random
import signal
import threading
import time
from collections import Counter, deque

import redis

from cluster import kill, send_signal, until
from fleet import Fleet, recorded
from hosts import confirms
from letter import A, rule, same
from pools import PORTS
from record import TokenSession, frames, tags_of
from resp import code

# So that a rollback has something to take.
SLOW_COMMITS = dict(on_crash="rollback", checkpoint_ms=300, min_checkpoint_ms=300)


class Echoed(TokenSession):
    """Every `DO` has a twin that is held up, as in a paused gateway. The twins arrive once a rollback has been acknowledged."""

    def __init__(self, load, name, echoes):
        super().__init__(load, name)
        self.twins, self.echoes = deque(maxlen=30), echoes

    def attempt(self, verb, name, commands):
        twin = frames(commands, ("SESSION", verb, self.token))
        reply = super().attempt(verb, name, commands)
        if verb == "DO" and isinstance(reply, list):
            self.twins.append(twin)
        return reply

    def acknowledge(self, rollback):
        super().acknowledge(rollback)
        if self.random.random() < 0.5:
            self.operate(*self.operation(), doubt=False)
        while self.twins:
            self.echoes.append(self.call(self.twins.popleft()))


def workers(fleet, node):
    return [p["pid"] for p in fleet.wait_healthy()["processes"] if p["role"] == "worker" and p["node"] == node]


def echoing(echoes):
    return lambda load: [Echoed(load, f"echoed{n}", echoes) for n in range(16)]


@rule()
def an_attempt_that_is_held_up_across_a_rollback_never_runs(cluster):
    cluster.stop()
    echoes = []
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2, tuning=SLOW_COMMITS | dict(mirrors=False)) as fleet:
        with recorded(fleet.start(), "echoes", proofs=["sessions rolled back"], more=echoing(echoes)):
            for node in [0, 1, 2] * 2:
                kill(workers(fleet, node))
                time.sleep(2.5)
            fleet.power_off()
            fleet.start()
    assert echoes, "no attempt was held up"


@rule(max_memory="4MiB")
def a_write_that_got_oom_does_not_run_when_its_twin_finds_room(cluster):
    c, filler = cluster.connect(), cluster.connect(offset=PORTS["fast"])
    until(lambda: any(code(filler.call("RPUSH", f"{A}filler", "x" * 100_000)) for _ in range(10)), 30, "the limit")
    write = ("SESSION", "DO", c.call("SESSION", "NEW"), "RPUSH", A, "x" * 100_000)
    assert "OOM" in repr(c.call(*write))
    same(filler.call("DEL", f"{A}filler"), 1)
    until(lambda: filler.call("SET", f"{A}room", "x" * 100_000) == "OK", 30, "room")
    c.call(*write)
    same(c.call("EXISTS", A), 0)


@rule()
def the_memory_limit_breaks_no_promise_through_rollbacks(cluster):
    """A hog takes every worker to its limit and lets go, again and again, while workers die."""
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2, tuning=SLOW_COMMITS | dict(max_memory="24MiB", mirrors=False)) as fleet:
        proofs = ["sessions rolled back", "tokens out of memory", "DO OOM", "durable DO OOM"]
        with recorded(fleet.start(), "hog", proofs=proofs, more=echoing([])) as history:
            history["has_memory_limit"], hog, tags = True, fleet.connect(offset=PORTS["fast"]), tags_of(fleet, "hog")
            for node in [0, 1, 2] * 2:
                for tag in tags:
                    until(lambda: any(code(hog.call("RPUSH", tag, "x" * 200_000)) == "OOM" for _ in range(20)), 60, "the limit")
                time.sleep(1)
                kill(workers(fleet, node))
                time.sleep(1.5)
                for tag in tags:
                    until(lambda: not code(hog.call("DEL", tag)), 30, "a deletion at the limit")
                until(lambda: confirms(fleet, node), 30, "writes to resume")


class Stock(threading.Thread):
    """Unmodified redis-py. It pushes a name onto one shard's list and, if that raised nothing, onto another's."""

    def __init__(self, fleet, name, port):
        super().__init__(daemon=True, name=name)
        self.fleet, self.port, self.traded, self.is_stopping = fleet, port, [], False
        self.debits, self.credits = (f"{tag}{name}" for tag in random.Random(name).sample(tags_of(fleet, "stock"), 2))
        self.start()

    def connect(self):
        address, port = random.choice(self.fleet.addresses)
        return redis.Redis(address, port + PORTS[self.port], password=self.fleet.password)

    def run(self):
        client, count = self.connect(), 0
        while not self.is_stopping:
            count += 1
            try:
                client.rpush(self.debits, count)
                time.sleep(0.02)
                client.rpush(self.credits, count)
                self.traded.append(str(count))
            except redis.RedisError:
                time.sleep(0.1)
                client = self.connect()

    def survivors(self):
        self.is_stopping = True
        self.join()
        return [Counter(self.fleet.connect(offset=PORTS["durable"]).call("LRANGE", key, 0, -1)) for key in (self.debits, self.credits)]


@rule()
def redis_py_at_its_defaults_loses_nothing_that_it_was_answered(cluster):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2, tuning=SLOW_COMMITS) as fleet:
        fleet.start().wait_healthy()
        clients = [Stock(fleet, f"{port}{n}", port) for port in ("session", "durable") for n in range(8)]
        for nodes in [(1,), (2,), (0,), (0, 1, 2)]:
            time.sleep(3)
            fleet.power_off(*nodes)
            fleet.start(*nodes)
            until(lambda: confirms(fleet, nodes[0]), 30, "commits")
            fleet.wait_healthy()
        time.sleep(3)
        for client in clients:
            debits, credits = client.survivors()
            assert not credits.keys() - debits.keys(), f"{client.name} has a credit without its debit"
            assert client.traded and credits.keys() >= set(client.traded), f"{client.name} lost a trade that was answered"


@rule()
def redis_py_at_its_defaults_writes_nothing_twice_while_its_gateway_lives(cluster):
    """It sends a pipeline again if its connection is dropped, or if it cannot write or read for five seconds."""
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 1, workers=2, tuning=dict(on_crash="rollback")) as fleet:
        owners = [p for p in fleet.start().wait_healthy()["processes"] if p["role"] == "worker"]
        stalled, free = (tags_of(fleet)[owner["shards"][0]] for owner in owners)
        same(fleet.connect().call("SET", f"{free}large", "x" * 1_000_000), "OK")
        for port, offset in PORTS.items():
            client = redis.Redis(fleet.hosts[0], fleet.settings["port"] + offset, password=fleet.password)
            for shape in ("reads", "writes"):
                pipeline = client.pipeline(transaction=False).incr(counter := f"{free}{port}-{shape}").get(stalled)
                for n in range(300 if shape == "reads" else 60):
                    pipeline.get(f"{free}large") if shape == "reads" else pipeline.set(stalled, "x" * 1_000_000).get(f"{free}large")
                send_signal(paused := [p["pid"] for p in fleet.wait_healthy()["processes"] if p["pid"] == owners[0]["pid"]], signal.SIGSTOP)
                (resume := threading.Timer(1.5, send_signal, [paused, signal.SIGCONT])).start()
                pipeline.execute(raise_on_error=False)
                resume.join()
                until(lambda: confirms(fleet, 0), 30, "commits")
                assert fleet.connect().call("GET", counter) in (None, "1"), f"a pipeline of {shape} ran twice on the {port} port"
