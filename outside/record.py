"""Clients that write down what they send and get back. They judge nothing.

Every write pushes a name that is used once onto a list that only grows. So the lists, read at the end, say which writes
survived and in what order, and each reply says how much of that order its operation saw. A transaction also swaps its
name into a string, which shows whether overwrites are undone in step with the lists.
"""

import random
import threading
import time
from collections import namedtuple
from collections.abc import Sequence
from typing import Any

from resp import as_map, code, key_on

SILENCE = "(no reply)"
SETTLE_S = 30
LOCKS = 8

# `verb` is DO, RETRY, INFO, WAIT, ACK or RESET. REPEAT notes that a DO is about to be repeated, and STRAY that its first
# attempt may also arrive late.
Exchange = namedtuple("Exchange", "verb name commands sent replied reply")


class Session(threading.Thread):
    def __init__(self, load, name):
        super().__init__(daemon=True)
        self.load, self.name = load, name
        self.random = random.Random(f"{load.seed}/{name}")
        self.count = 0
        # Some sessions keep to two tags, so that rollbacks have someone to spare.
        self.tags = self.random.sample(load.tags, self.random.choice([2, len(load.tags)]))
        self.think_s = self.random.choice([0, 0.002, 0.01, 0.05])

    def begin(self, kind, name, **more):
        self.log = []
        self.load.sessions[name] = {"kind": kind, "log": self.log, **more}

    def operation(self):
        self.count += 1
        name, tag = f"{self.name}.{self.count}", self.random.choice(self.tags)
        key, other = self.random.sample([f"{tag}a", f"{tag}b"], 2)
        choices = {
            (("RPUSH", key, name),): 10,
            (("LINDEX", key, -1),): 4,
            (("LLEN", key),): 2,
            (("DEBIT", f"{tag}nothing", 1),): 1,
            (("LINDEX", key, -1), ("RPUSH", key, name), ("RPUSH", other, name), ("GETSET", f"{tag}last", name)): 3,
        }
        return name, self.random.choices(list(choices), choices.values())[0]

    def think(self):
        # A long sleep lets several rollbacks pass before the session hears of the first.
        sleeps_long = self.random.random() < self.think_s / 10
        self.load.stopping.wait(self.random.uniform(1, 10) if sleeps_long else self.think_s)

    def connect(self, node, timeout):
        return self.load.cluster.connect(node, self.random.choice([2, 3]), timeout)


def whole(name: str, commands: Sequence[Sequence[Any]]) -> tuple[Any, ...]:
    return (name, *(word for command in commands for word in (len(command), *command)))


def frames(commands, prefix=()):
    if len(commands) == 1:
        return [(*prefix, *commands[0])]
    return [(*prefix, *whole("TRANSACTION", commands))] if prefix else [("MULTI",), *commands, ("EXEC",)]


def worldline_of(rollback):
    return rollback.text.split()[1].removeprefix("worldline=")


class TokenSession(Session):
    """Sends each command to any gateway, and is often too impatient to hear the reply."""

    def run(self):
        self.begin("token", self.name)
        self.pool, self.late = {}, []
        while not isinstance(token := self.call([("SESSION", "NEW")]), str) or token == SILENCE:
            pass
        self.token = token
        while not self.load.stopping.is_set():
            self.step()
            self.think()
        deadline = time.monotonic() + SETTLE_S
        while time.monotonic() < deadline:
            if self.owes():
                self.operate(*self.operation(), doubt=False)
            self.ask("WAIT", 1000)
            info = self.ask("INFO")
            if isinstance(info, dict) and info["committed"] == info["issued"] and not self.owes():
                break

    def owes(self):
        """Whether it has begun something that it must finish before it stops."""
        return False

    def step(self):
        dice = self.random.random()
        if dice < 0.08:
            self.ask("INFO")
        elif dice < 0.09:
            self.ask("WAIT", self.random.choice([0, 20, 300]))
        elif dice < 0.10 and self.late:
            self.call(self.late.pop(0))
        else:
            self.operate(*self.operation(), doubt=dice > 0.99)

    def call(self, commands):
        node = self.random.randrange(self.load.cluster.nodes)
        try:
            connection = self.pool.pop(node, None) or self.connect(node, self.random.choice([0.2, 0.5, 7]))
            connection.send(*commands)
            reply = [connection.read() for _ in commands][-1]
            self.pool[node] = connection
            return reply
        except OSError:
            time.sleep(0.02)
            return SILENCE

    def attempt(self, verb, name, commands):
        sent = time.monotonic()
        reply = self.call(frames(commands, ("SESSION", verb, self.token)))
        if isinstance(reply, list):
            self.token, reply = reply[0], reply[1:]
        self.log.append(Exchange(verb, name, commands, sent, time.monotonic(), reply))
        return reply

    def operate(self, name, commands, doubt):
        if doubt:
            # The first attempt's reply is lost, or the attempt itself is held up until long after its retry.
            first = frames(commands, ("SESSION", "DO", self.token))
            self.log.append(Exchange("DO", name, commands, time.monotonic(), time.monotonic(), reply := SILENCE))
            self.late.append(first)
            if self.random.random() < 0.5:
                self.call(first)
        else:
            reply = self.attempt("DO", name, commands)
        while reply == SILENCE or code(reply) == "INDOUBT":
            reply = self.attempt("RETRY", name, commands)
        if code(reply) == "ROLLBACK":
            self.acknowledge(reply)

    def exchange(self, verb, *arguments):
        sent = time.monotonic()
        reply = as_map(self.call([("SESSION", verb, *arguments, self.token)]))
        self.log.append(Exchange(verb, None, (("SESSION", verb, *arguments),), sent, time.monotonic(), reply))
        return reply

    def ask(self, verb, *arguments):
        reply = self.exchange(verb, *arguments)
        if code(reply) == "ROLLBACK":
            self.acknowledge(reply)
        return reply

    def acknowledge(self, rollback):
        """First tries to slip past the refusal at other gateways."""
        self.attempt(self.random.choice(["DO", "RETRY"]), *self.operation())
        self.exchange(*self.random.choice([("INFO",), ("WAIT", 10)]))
        for _ in range(self.random.choice([1, 2])):
            while (token := self.exchange("ACK", worldline_of(rollback))) == SILENCE or code(token) == "TRYAGAIN":
                time.sleep(0.02)
        self.token = token


class LockSession(TokenSession):
    """Takes locks that expire. The list gives each attempt its place, so the checker knows who held the lock then."""

    def operation(self):
        self.count += 1
        name, tag = f"{self.name}.{self.count}", self.random.choice(self.load.tags[:LOCKS])
        deadline = int(1000 * (self.load.epoch + time.monotonic())) + self.random.choice([5, 30, 30, 200, 200, 1500])
        return name, (("RPUSH", f"{tag}a", name), ("SET", f"{tag}lock", name, "NX", "GET", "PXAT", deadline))


class ConnectionSessions(Session):
    """One connection after another, each a session that pipelines across shards."""

    def run(self):
        while not self.load.stopping.is_set():
            try:
                self.connection = self.connect(self.random.randrange(self.load.cluster.nodes), 8)
                self.start_session()
                while not self.load.stopping.is_set():
                    self.step()
                    if self.is_halted:
                        self.reset()
                    self.think()
                self.converse([("WAIT", None, (("SESSION", "WAIT", 5000),))])
            except OSError:
                time.sleep(0.05)

    def step(self):
        requests = [("DO", *self.operation()) for _ in range(self.random.choice([1, 1, 2, 6]))]
        if self.random.random() < 0.1:
            question = self.random.choice([("INFO",), ("INFO",), ("WAIT", 100)])
            requests.append((question[0], None, (("SESSION", *question),)))
        rollbacks = [reply for reply in self.converse(requests) if code(reply) == "ROLLBACK"]
        if rollbacks:
            self.converse([("DO", *self.operation())])
            acknowledgement = [("ACK", None, (("SESSION", "ACK", worldline_of(rollbacks[0])),))]
            while code(self.converse(acknowledgement)[0]) == "TRYAGAIN":
                time.sleep(0.02)

    def converse(self, requests):
        sent, replies = time.monotonic(), []
        try:
            self.connection.send(*(frame for _, _, commands in requests for frame in frames(commands)))
            for verb, name, commands in requests:
                reply = [self.connection.read() for _ in frames(commands)][-1]
                if verb != "DO":
                    reply = as_map(reply)
                elif code(reply) in (None, "INSUFFICIENT"):
                    reply = [reply]
                replies.append(reply)
                self.log.append(Exchange(verb, name, commands, sent, time.monotonic(), reply))
                self.is_halted |= verb == "DO" and code(reply) in ("TRYAGAIN", "INDOUBT", "OOM")
            return replies
        finally:
            self.log.extend(Exchange(*request, sent, sent, SILENCE) for request in requests[len(replies) :])

    def start_session(self):
        self.count, self.is_halted = self.count + 1, False
        self.begin("connection", f"{self.name}/{self.count}")

    def reset(self):
        """First tries to slip past the halt, late enough for the fault to be over at times."""
        time.sleep(self.random.choice([0, 0.1, 1]))
        self.step()
        sent, reply = time.monotonic(), self.connection.call("SESSION", "RESET")
        self.log.append(Exchange("RESET", None, None, sent, time.monotonic(), reply))
        self.start_session()


class Load:
    """The sessions, a watcher of `status`, and unchecked ballast that makes the shards take snapshots."""

    def __init__(self, cluster, seed, tokens=32, connections=16, lockers=0, more=lambda load: []):
        self.cluster, self.seed = cluster, seed
        self.tags, self.epoch = tags_of(cluster), time.time() - time.monotonic()
        self.stopping = threading.Event()
        self.sessions, self.statuses, self.crashes = {}, [], []
        threading.excepthook = lambda failure: self.crashes.append(repr(failure.exc_value))
        self.threads = [TokenSession(self, f"t{n}") for n in range(tokens)]
        self.threads += [ConnectionSessions(self, f"c{n}") for n in range(connections)]
        self.threads += [LockSession(self, f"l{n}") for n in range(lockers)]
        self.threads += more(self)
        self.threads += [threading.Thread(target=work, daemon=True) for work in (self.watch, self.ballast)]
        for thread in self.threads:
            thread.start()

    def watch(self):
        while not self.stopping.wait(0.2):
            self.statuses.append({shard["id"]: shard["committed"] for shard in self.cluster.status()["shards"]})

    def ballast(self):
        while not self.stopping.wait(0.1):
            try:
                connection = self.cluster.connect(random.randrange(self.cluster.nodes), timeout=1)
                for tag in self.tags[:2] * 4:
                    connection.call("SET", f"{tag}ballast{random.randrange(16)}", "x" * 50_000)
            except OSError:
                pass

    def stop(self):
        self.stopping.set()
        deadline = time.monotonic() + 2 * SETTLE_S
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        assert not self.crashes, f"a client could not make sense of a reply: {self.crashes}"


def tags_of(cluster, prefix="t"):
    shards = cluster.flags["shards"]
    return [key_on(shard, shards, prefix) for shard in range(shards)]


def read_lists(cluster, node=0, tags=None):
    connection, tags = cluster.connect(node), tags or tags_of(cluster)
    lists = {tag + end: connection.call("LRANGE", tag + end, 0, -1) for tag in tags for end in "ab"}
    assert not (errors := [reply for reply in lists.values() if code(reply)]), f"node {node} answered {errors[0]}"
    return lists
