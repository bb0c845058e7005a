"""Clients of every port, with a token or without. Each gives its calls the fate that the contract says their replies mean."""

import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

from fleet import Fleet
from record import SILENCE, TokenSession, whole
from resp import Connection, Error, code, slot

from .history import Call, Fate, History, Loss

Words = tuple[str | int | float, ...]
Address = tuple[str, int]

PORTS = {"session": 0, "fast": 4, "durable": 5, "cluster-fast": 6, "cluster-durable": 7}
NOT_RUN = {"TRYAGAIN", "HALTED", "OOM", "EXECABORT", "MOVED", "CLUSTERDOWN", "INSUFFICIENT", "NOPERM"}
TIMEOUT_S = 8
SETTLE_S = 60


class Router:
    """Connections to one kind of port. On the cluster ports it learns the slots' addresses, and may ask for `MOVED`."""

    def __init__(self, fleet: Fleet, port: str, dice: random.Random, database: int = 0, login: Words = ()) -> None:
        self.fleet, self.port, self.dice, self.database, self.login = fleet, port, dice, database, login
        self.connections: dict[Address, Connection] = {}
        self.ranges: list[Any] = []
        self.moved: dict[int, Address] = {}
        self.redirections: Counter[str] = Counter()
        self.may_redirect = port.startswith("cluster")

    def any_node(self) -> Address:
        host, port = self.dice.choice(self.fleet.addresses)
        return host, port + PORTS[self.port]

    def open(self, address: Address) -> Connection:
        if address not in self.connections:
            connection = Connection(address, 2, TIMEOUT_S, None if self.login else self.fleet.password)
            redirect = ("TIDEMARK", "REDIRECT") if self.may_redirect and self.dice.random() < 0.5 else ()
            for words in (self.login, ("SELECT", self.database), redirect):
                if words and (reply := connection.call(*words)) != "OK":
                    raise ValueError(f"{words[0]} got {reply}")
            self.connections[address] = connection
        return self.connections[address]

    def address(self, key: str) -> Address:
        if not self.port.startswith("cluster"):
            return self.any_node()
        if not self.ranges and isinstance(ranges := self.open(self.any_node()).call("CLUSTER", "SLOTS"), list):
            self.ranges, self.moved = ranges, {}
        number = slot(key)
        owners = [(owner[0], owner[1]) for first, last, owner, *_ in self.ranges if first <= number <= last]
        # A command that goes to the wrong worker must have no effect there.
        if self.ranges and self.dice.random() < 0.05:
            host, port, *_ = self.dice.choice(self.ranges)[2]
            return host, port
        return self.moved.get(number) or (owners[0] if owners else self.any_node())

    def listed_owner(self, key: str) -> Address | None:
        ranges = self.open(self.any_node()).call("CLUSTER", "SLOTS")
        listed = ranges if isinstance(ranges, list) else []
        return next(((owner[0], owner[1]) for first, last, owner, *_ in listed if first <= slot(key) <= last), None)

    def follow(self, redirection: Error) -> Address:
        verb, number, target = redirection.text.split()
        host, port = target.rsplit(":", 1)
        self.redirections[verb] += 1
        self.moved[int(number)] = (host, int(port))
        return host, int(port)

    def forget(self) -> None:
        for connection in self.connections.values():
            connection.close()
        self.connections, self.ranges = {}, []

    def exchange(self, key: str, frames: Sequence[Words], pinned: Connection | None = None) -> Any:
        """The last frame's reply, or `SILENCE`. A pinned connection is never left for another."""
        try:
            connection = pinned or self.open(self.address(key))
            while True:
                connection.send(*frames)
                replies = [connection.read() for _ in frames]
                redirection = next((reply for reply in replies if code(reply) == "MOVED"), None)
                # Whatever came before it, an `EXEC` that did not say it was refused may have run.
                if pinned or not redirection or code(replies[-1]) not in ("MOVED", "EXECABORT"):
                    return replies[-1]
                connection = self.open(self.follow(redirection))
                time.sleep(0.002)
        except OSError:
            self.forget()
            time.sleep(0.05)
            return SILENCE


class RoutedSession(TokenSession):
    """A session of the older check, whose token goes to the gateways and the cluster ports by turns."""

    def __init__(self, load: Any, name: str) -> None:
        super().__init__(load, name)
        self.routers = [Router(load.cluster, port, self.random) for port in ("cluster-fast", "cluster-durable")]

    def call(self, commands: Sequence[Words]) -> Any:
        if self.random.random() < 0.1:
            return super().call(commands)
        keys = [word for words in commands for word in words if isinstance(word, str) and word.startswith("{")]
        return self.random.choice(self.routers).exchange(keys[0] if keys else "any", commands)


class Client(threading.Thread):
    """Sends plain commands, one call at a time, until it is stopped."""

    def __init__(self, name: str, router: Router, history: History, steps: Sequence[Callable[["Client"], None]]) -> None:
        super().__init__(daemon=True, name=name)
        self.router, self.history, self.steps = router, history, steps
        self.dice, self.database = router.dice, router.database
        self.counts: Counter[str] = Counter()
        self.stopping = threading.Event()

    def run(self) -> None:
        while not self.stopping.wait(self.dice.choice([0, 0.002, 0.02])):
            self.dice.choice(self.steps)(self)

    def new_call(self, kind: str, *keys: str, detail: Any = None) -> Call:
        self.counts["calls"] += 1
        name, pushes = f"{self.name}.{self.counts['calls']}", tuple((self.database, key) for key in keys)
        self.history.calls.append(call := Call(self.name, kind, name, pushes, detail, time.monotonic()))
        return call

    def perform(self, call: Call, key: str, *commands: Words, pinned: Connection | None = None) -> Any:
        """Runs one command, a chain, or else a transaction. Returns its result, or `None` if it had none."""
        if len(commands) > 1 and call.kind.endswith("chain"):
            commands = (whole("CHAIN", commands),)
        frames = commands if len(commands) == 1 and not pinned else (("MULTI",), *commands, ("EXEC",))
        reply = self.router.exchange(key, frames, pinned)
        if code(reply) and self.router.port == "session":
            self.router.forget()
        if reply != SILENCE and code(reply) != "INDOUBT":
            self.answer(call, reply, is_final=call.kind.endswith("chain") or not self.router.port.endswith("fast"))
        return call.reply

    def answer(self, call: Call, reply: Any, is_final: bool) -> None:
        call.replied = time.monotonic()
        self.counts[code(reply) or "results"] += 1
        # As in Redis, a script that goes beyond its user's rights fails with `ERR`.
        if code(reply) in NOT_RUN or (code(reply) == "ERR" and call.kind == "trespass"):
            call.fate = Fate.NEVER
        elif code(reply):
            call.surprise = reply.text
        else:
            call.reply = reply
            if is_final:
                call.fate, call.final_at = Fate.FINAL, call.replied


class TokenClient(Client):
    """Holds a token, and numbers its operations to learn from `ROLLBACK` and `WAIT` which of them survive."""

    def run(self) -> None:
        self.token = self.insist("NEW")
        # Each operation with its shard, if that is known. Those before `settled` are committed.
        self.operations: list[tuple[Call, int | None]] = []
        self.settled = 0
        super().run()
        deadline = time.monotonic() + SETTLE_S
        while self.settled < len(self.operations):
            assert time.monotonic() < deadline, f"{self.name}'s operations never committed"
            reply = self.insist("WAIT", 1000, self.token)
            self.acknowledge(reply.text) if code(reply) else self.settle(reply)

    def insist(self, *words: str | int) -> Any:
        while (reply := self.router.exchange("any", [("SESSION", *words)])) == SILENCE or code(reply) == "TRYAGAIN":
            time.sleep(0.05)
        return reply

    def settle(self, committed: int) -> None:
        for call, _ in self.operations[self.settled : committed]:
            if call.fate is Fate.OPEN:
                call.fate, call.final_at = Fate.FINAL, time.monotonic()
        self.settled = max(self.settled, committed)

    def acknowledge(self, rollback: str) -> None:
        worldline, kept, _ = map(int, re.findall(r"=(\d+)", rollback)[:3])
        self.settle(kept)
        lost, self.operations = self.operations[kept:], self.operations[:kept]
        for call, _ in lost:
            if call.fate is Fate.FINAL:
                call.surprise = f"{rollback}, after it was committed"
            call.fate = Fate.NEVER
        if lost:
            self.history.losses.append(Loss(self.name, lost[0][0].replied, {shard for _, shard in lost if shard is not None}))
        self.token = self.insist("ACK", worldline, self.token)

    def perform(self, call: Call, key: str, *commands: Words, pinned: Connection | None = None) -> Any:
        is_chain, words = call.kind.endswith("chain"), commands[0]
        if len(commands) > 1:
            words = whole("CHAIN" if is_chain else "TRANSACTION", commands)
        verb, reply = "DO", self.router.exchange(key, [("SESSION", "DO", self.token, *words)])
        # Now and then a good reply is taken for lost.
        is_doubted = isinstance(reply, list) and self.dice.random() < 0.03
        while is_doubted or reply == SILENCE or code(reply) == "INDOUBT":
            is_doubted, verb, reply = False, "RETRY", self.router.exchange(key, [("SESSION", "RETRY", self.token, *words)])
        if isinstance(reply, list):
            self.token, reply = reply
            self.operations.append((call, None if self.database else slot(key) * self.router.fleet.flags["shards"] // 16384))
        if code(reply) == "ROLLBACK":
            call.fate = Fate.NEVER
            self.acknowledge(reply.text)
        else:
            self.answer(call, reply, is_final=is_chain or verb == "RETRY")
        return call.reply
