"""Clients that have no connection of their own for a session: those of the fast and durable ports, and tokens that share one.

They write to the same lists as everyone else, and judge nothing.
"""

import threading
import time
from collections import deque
from concurrent.futures import Future

from record import SILENCE, Exchange, Session, TokenSession, frames
from resp import code

PORTS = {"session": 0, "fast": 4, "durable": 5}
# Far longer than `--op-timeout-ms`, so that only a stuck connection reaches it.
TIMEOUT_S = 15
PIPELINES_PER_CONNECTION = 150


class PlainClient(Session):
    """One connection after another, each sending pipelines of plain commands. An error stops nothing."""

    def __init__(self, load, name, port):
        super().__init__(load, name)
        self.port = port

    def run(self):
        while not self.load.stopping.is_set():
            self.count += 1
            try:
                opened = time.monotonic()
                connection = self.load.cluster.connect(self.random.randrange(self.load.cluster.nodes),
                                                       self.random.choice([2, 3]), TIMEOUT_S, PORTS[self.port])
                self.begin(self.port, f"{self.name}/{self.count}", opened=opened)
                for _ in range(PIPELINES_PER_CONNECTION):
                    if not self.load.stopping.is_set():
                        self.converse(connection, self.pipeline())
                        self.think()
                connection.close()
            except OSError:
                time.sleep(0.05)

    def operation(self):
        name, commands = super().operation()
        # A failed debit leaves no trace, so nothing could say whether it was lost.
        if commands[0][0] == "DEBIT" and self.port == "fast" or self.random.random() < 0.05:
            return name, (("MGET", *(f"{tag}last" for tag in self.random.sample(self.load.tags, 3))),)
        return name, commands

    def pipeline(self):
        requests = [("DO", *self.operation()) for _ in range(self.random.choice([1, 1, 4, 12]))]
        if self.random.random() < 0.15:
            wait = self.random.choice([("SESSION", "WAIT", 0), ("SESSION", "WAIT", 300), ("WAITAOF", 1, 0, 300)])
            requests.append(("WAIT", None, (wait,)))
        return requests

    def converse(self, connection, requests):
        sent, unanswered = time.monotonic(), deque(requests)
        try:
            connection.send(*(frame for _, _, commands in requests for frame in frames(commands)))
            for verb, name, commands in requests:
                reply = [connection.read() for _ in frames(commands)][-1]
                if verb == "DO" and code(reply) in (None, "INSUFFICIENT"):
                    reply = [reply]
                self.log.append(Exchange(*unanswered.popleft(), sent, time.monotonic(), reply))
        finally:
            self.log.extend(Exchange(*request, sent, time.monotonic(), SILENCE) for request in unanswered)


class SharedConnection:
    """Any thread may send on it. Replies go to the senders in the order in which they sent, and all fail if it breaks."""

    def __init__(self, cluster, node, port):
        self.cluster, self.node, self.port = cluster, node, port
        self.lock, self.connection, self.last = threading.Lock(), None, None
        self.overlaps = 0

    def call(self, commands):
        mine = Future()
        with self.lock:
            if not self.connection:
                self.connection, self.last = self.cluster.connect(self.node, 2, 7, PORTS[self.port]), None
            connection, before, self.last = self.connection, self.last, mine
            self.overlaps += bool(before and not before.done())
            try:
                connection.send(*commands)
            except OSError:
                self.connection = None
                raise
        try:
            if before:
                before.result()
            mine.set_result([connection.read() for _ in commands][-1])
        except OSError as error:
            with self.lock:
                if self.connection is connection:
                    self.connection = None
            mine.set_exception(OSError(str(error)))
        return mine.result()


class PooledSession(TokenSession):
    """Shares its connections with other tokens, and repeats a `DO` unseen, as a stock client does."""

    def __init__(self, load, name, pool):
        super().__init__(load, name)
        self.shared = pool

    def call(self, commands):
        try:
            return self.random.choice(self.shared).call(commands)
        except OSError:
            time.sleep(0.02)
            return SILENCE

    def attempt(self, verb, name, commands):
        request, began = frames(commands, ("SESSION", verb, self.token)), time.monotonic()
        if verb == "DO" and self.random.random() < 0.1:
            # The first attempt's reply is thrown away. Unless it was a result, that attempt may still be on its way.
            is_held_up = not isinstance(self.call(request), list)
            self.log.append(Exchange("DO", name, commands, began, time.monotonic(), SILENCE))
            if self.random.random() < 0.1:
                self.late.append(request)
                is_held_up = True
            self.log.append(Exchange("STRAY" if is_held_up else "REPEAT", name, None, began, began, None))
            self.think()
        reply = super().attempt(verb, name, commands)
        if verb == "DO" and reply == SILENCE:
            self.log.append(Exchange("STRAY", name, None, began, began, None))
            reply = super().attempt(verb, name, commands)
        return reply


def clients(load):
    ports = list(PORTS)
    load.pool = [SharedConnection(load.cluster, n % load.cluster.nodes, ports[n % 3]) for n in range(max(3, load.cluster.nodes))]
    plain = [PlainClient(load, f"{port}{n}", port) for port in ("fast", "durable") for n in range(5)]
    return plain + [PooledSession(load, f"pooled{n}", load.pool) for n in range(16)]
