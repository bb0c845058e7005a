"""redis-py, ioredis and node-redis with their default options, which hide a broken connection and send commands again.

Each pipeline ends with `CLIENT ID`, which the documents say shows a new connection. Where it has not changed, the
promises hold in full. Tokens write to the same lists as everyone else. Traders have their own, where a name may be twice.
"""

import json
import subprocess
import sys
import time
from collections import Counter, namedtuple

from check import FINAL, PREFIX
from pools import PORTS
from record import SILENCE, Exchange, Session, TokenSession, call_on, worldline_of
from resp import Error, code

DRIVER = f"{sys.path[0]}/../clients/stock/driver.mjs"
NODE_CLIENTS = {
    "ioredis": 'import Redis from "ioredis"; export const connect = (host, port) => new Redis({ host, port, password: %s });',
    "node-redis": 'import { createClient } from "redis"; export const connect = (host, port) => '
                  'createClient({ socket: { host, port }, password: %s }).on("error", () => {}).connect();',
}
LIBRARIES = ["redis-py", *NODE_CLIENTS]

Trade = namedtuple("Trade", "name port keys replies is_on_one_connection")


class Library:
    """One client, given nothing but an address and a password."""

    def __init__(self, cluster, name, node, port):
        (address, base), self.id, self.driver = cluster.address(node), None, None
        if name == "redis-py":
            import redis
            self.client = redis.Redis(address, base + PORTS[port], password=cluster.password, decode_responses=True)
        else:
            settings = NODE_CLIENTS[name] % (json.dumps(cluster.password) if cluster.password else "undefined")
            self.driver = subprocess.Popen(["node", DRIVER, name, address, str(base + PORTS[port]), settings],
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(self, *commands):
        """The replies, and whether the last pipeline's connection carried all of this one."""
        commands = [[str(word) for word in command] for command in [*commands, ("CLIENT", "ID")]]
        *replies, new = self.through_node(commands) if self.driver else self.through_python(commands)
        old, self.id = self.id, new
        if SILENCE in replies:
            time.sleep(0.02)
        return replies, new == old != SILENCE

    def through_node(self, commands):
        print(json.dumps(commands), file=self.driver.stdin, flush=True)
        replies = json.loads(self.driver.stdout.readline())
        return [failure(reply[1:]) if str(reply).startswith("-") else reply for reply in replies]

    def through_python(self, commands):
        import redis
        pipeline = self.client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            replies = pipeline.execute(raise_on_error=False)
        except (redis.ConnectionError, redis.TimeoutError):
            return [SILENCE] * len(commands)
        # It takes the codes that it knows off the text.
        whole = lambda error: Error(f"{error.status_code} {str(error).removeprefix(f'{error.status_code} ')}")
        return [whole(reply) if isinstance(reply, Exception) else reply for reply in replies]


def failure(text):
    """A server's error begins with a code. Any other is the library's own, about its connection."""
    return Error(text) if text.split()[0].isupper() else SILENCE


class StockToken(TokenSession):
    def using(self, library):
        self.library, self.think_s = library, 0.01
        return self

    def operation(self):
        """Only single commands: a library that does not know of a `MULTI` may send the half after it again."""
        while len((operation := super().operation())[1]) > 1 or operation[1][0][0] == "DEBIT":
            pass
        return operation

    def call(self, commands):
        (reply,), self.is_on_one_connection = self.library.call(*commands)
        return reply

    def attempt(self, verb, name, commands):
        reply = super().attempt(verb, name, commands)
        if verb == "DO" and not self.is_on_one_connection:
            self.log.append(Exchange("STRAY", name, None, time.monotonic(), time.monotonic(), None))
        return reply


class Trader(Session):
    """Pushes a name on one shard, its debit, and then on another, its credit. Only the durable port needs the wait between."""

    def using(self, library, port):
        self.library, self.port = library, port
        return self

    def run(self):
        while not self.load.stopping.wait(0.01):
            self.count += 1
            name, (payer, payee) = f"{self.name}.{self.count}", self.random.sample(self.load.tags, 2)
            debit, credit = ("RPUSH", f"{payer}debits", name), ("RPUSH", f"{payee}credits", name)
            replies, is_same = self.library.call(*([debit] if self.port == "durable" else [debit, credit]))
            if self.port == "durable" and isinstance(replies[0], int):
                more, is_still = self.library.call(credit)
                replies, is_same = replies + more, is_same and is_still
            self.load.trades.append(Trade(name, self.port, (debit[1], credit[1]), replies, is_same))
            errors = {code(reply): reply for reply in replies if code(reply)}
            if "ROLLBACK" in errors:
                self.library.call(("SESSION", "ACK", worldline_of(errors["ROLLBACK"])))
            elif errors and self.port == "session":
                self.library.call(("SESSION", "RESET"))


def clients(load):
    made = []
    for n, name in enumerate(LIBRARIES):
        library = lambda shift, port: Library(load.cluster, name, (n + shift) % load.cluster.nodes, port)
        made += [Trader(load, f"{name}-{port}").using(library(shift, port), port) for shift, port in enumerate(["session", "durable"])]
        made += [StockToken(load, f"{name}-token").using(library(2, list(PORTS)[n]))]
    return made


def read_books(cluster, tags):
    connection = cluster.connect()
    return {tag + side: call_on(connection, "LRANGE", tag + side, 0, -1) for tag in tags for side in ("debits", "credits")}


def audit(checker):
    trades, books = checker.history["trades"], checker.history["books"]
    found = Counter((key, name) for key, names in books.items() for name in names)
    for trade in trades:
        debits, credits = (found[key, trade.name] for key in trade.keys)
        checker.counts["stock trades"] += 1
        checker.counts["stock trades on a new connection"] += not trade.is_on_one_connection
        checker.counts["stock commands that ran twice"] += max(debits, credits) > 1
        for key, reply in zip(trade.keys, trade.replies):
            if trade.port == "durable" and isinstance(reply, int):
                checker.require(books[key][reply - 1 : reply] == [trade.name], FINAL, f"it is not where it was told: {trade}")
            if trade.is_on_one_connection and code(reply) not in (None, "INDOUBT", "ROLLBACK"):
                checker.require(not found[key, trade.name], PREFIX, f"it was refused, but ran: {trade}")
        if trade.is_on_one_connection:
            checker.require(max(debits, credits) <= 1, PREFIX, f"it ran twice: {trade}")
        if trade.is_on_one_connection or trade.port == "durable":
            checker.require(debits or not credits, PREFIX, f"its credit outlived its debit: {trade}")
