"""Clients of chains, scripts, streams, numbered databases, queues, messages and `WATCH`. They judge nothing; `audit.py` does.

Scripts and numbered databases write to the same lists as everyone else, so `check.py` holds them to promises 1 to 7.
"""

import hashlib
import threading
import time

from cluster import until
from pools import PORTS, TIMEOUT_S, PlainClient
from record import SILENCE, ConnectionSessions, Exchange, Session, TokenSession, call_on, database_of, frames
from resp import code

# These have no braces, so the keys of one transaction are in different slots.
NUMBERED = ["db1:", "db2:", "db15:"]
GOLD, SWORDS = 300, 6
# Each queue, and the command that takes from it.
QUEUES = {"{q}moved": "BLMOVE", "db1:moved": "BLMOVE", "{r}popped": "BLPOP", "db2:popped": "BLPOP", "db1:stream": "XREADGROUP"}
BLOCK_S = 0.3
COUNTERS = ["{w}counter", "db2:counter"]
# The transaction of `record.py`, which also goes into a stream and is published.
BODY = """
local tag = string.sub(KEYS[3], 1, -5)
redis.call('XADD', tag .. 'stream-of-scripts', '*', 'name', ARGV[1])
redis.call('PUBLISH', 'news:' .. tag, ARGV[1])
return {redis.call('LINDEX', KEYS[1], -1), redis.call('RPUSH', KEYS[1], ARGV[1]), redis.call('RPUSH', KEYS[2], ARGV[1]),
        redis.call('GETSET', KEYS[3], ARGV[1])}
"""
LOADED = BODY + "-- only ever called by its digest"
SCRIPTS = [("EVAL", BODY), ("EVALSHA", hashlib.sha1(LOADED.encode()).hexdigest()), ("FCALL", "swap")]
LIBRARY = f"#!lua name=outside\nredis.register_function('swap', function(KEYS, ARGV) {BODY} end)"


def players(tags):
    """The players of each database. A chain stays within one."""
    return [tags[:8], [f"db2:player{n}:" for n in range(3)]]


class Scripted:
    """Sends its transactions as scripts, and goes from one database to another."""

    def mix_databases(self):
        self.tags = self.random.sample(self.load.tags, 2) + self.random.sample(NUMBERED, 2)
        return self

    def frames(self, commands, prefix=()):
        select = [] if prefix else [("SELECT", database_of(str(commands[0][1])))]
        if len(commands) > 1:
            (_, key, _), (_, _, name), (_, other, _), (_, last, _) = commands
            # The same operation must be the same bytes when it is retried.
            commands = [(*SCRIPTS[sum(name.encode()) % 3], 3, key, other, last, name)]
        return select + frames(commands, prefix)


class Tasks:
    """Runs one kind of task. Each is recorded as a single command, which `frames` spells out."""

    def assign(self, task, database=None):
        self.task, self.database, self.think_s = task, database, self.random.choice([0.005, 0.02])
        return self

    def begin(self, kind, name, **more):
        self.log = []
        self.load.apps["sessions"][name] = {"kind": kind, "log": self.log}

    def within_reach(self, keys):
        return self.random.choice([key for key in keys if self.database in (None, database_of(key))])

    def operation(self):
        self.count += 1
        name = f"{self.name}.{self.count}"
        if self.task == "trade" and self.random.random() < 0.7:
            buyer = self.within_reach(sum(players(self.load.tags), []))
            seller = self.random.choice([p for p in players(self.load.tags)[database_of(buyer) > 0] if p != buyer])
            command = ("CHAIN", buyer, seller, self.random.randint(1, 150), self.random.randint(1, 3), name)
        elif self.task == "push":
            command = ("PUSH", self.within_reach(QUEUES), name)
        elif self.task == "take":
            command = ("TAKE", self.within_reach(QUEUES))
        else:
            # Between chains too, so that a rollback has something to take from a trader.
            command = ("PUBLISH", f"news:{self.name}", name)
        return name, (command,)

    def frames(self, commands, prefix=()):
        ((verb, key, *rest),) = commands
        select = [] if prefix else [("SELECT", database_of(key))]
        if verb == "CHAIN":
            seller, gold, swords, name = rest
            steps = [("DEBIT", f"{key}purse", gold), ("HDEBIT", f"{seller}bag", "sword", swords),
                     ("INCRBY", f"{seller}purse", gold), ("HINCRBY", f"{key}bag", "sword", swords),
                     ("RPUSH", f"{key}trades", name), ("RPUSH", f"{seller}trades", name), ("PUBLISH", "news:trades", name)]
            if prefix and gold % 2:
                return [(*prefix, "CHAIN", *(word for step in steps for word in (len(step), *step)))]
            return [*select, ("MULTI", "CHAIN"), *steps, (*prefix, "EXEC")]
        if verb == "PUSH":
            commands = [("XADD", key, "*", "name", *rest) if QUEUES[key] == "XREADGROUP" else ("RPUSH", key, *rest)]
        elif verb == "TAKE":
            commands = [dict(BLPOP=("BLPOP", key, BLOCK_S), BLMOVE=("BLMOVE", key, f"{key}-done", "LEFT", "RIGHT", BLOCK_S),
                             XREADGROUP=("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "BLOCK", int(1000 * BLOCK_S), "STREAMS", key, ">"))[QUEUES[key]]]
        return select + frames(commands, prefix)


class Token(TokenSession):
    """Keeps the database that was selected when it was made, though its connections are on another."""

    def within(self, database):
        self.opening = [("SELECT", database), ("SESSION", "NEW")]
        return self


class ScriptToken(Scripted, Token):
    def on(self, tags):
        self.tags = tags
        return self.within(database_of(tags[0]))


class ScriptConnections(Scripted, ConnectionSessions):
    pass


class ScriptClient(Scripted, PlainClient):
    pass


class TaskToken(Tasks, Token):
    pass


class TaskConnections(Tasks, ConnectionSessions):
    pass


class TaskClient(Tasks, PlainClient):
    def pipeline(self):
        return [("DO", *self.operation()) for _ in range(1 if self.task == "take" else self.random.choice([1, 1, 3]))]


class Deserter(Tasks, Session):
    """Dies as soon as it has sent a chain."""

    def run(self):
        self.begin("fast", self.name)
        while not self.load.stopping.wait(0.03):
            name, commands = self.operation()
            if commands[0][0] != "CHAIN":
                continue
            try:
                connection = self.load.cluster.connect(self.random.randrange(self.load.cluster.nodes), 2, 1, self.random.choice([*PORTS.values()]))
                self.log.append(Exchange("DO", name, commands, time.monotonic(), time.monotonic(), SILENCE))
                connection.send(*self.frames(commands))
                time.sleep(self.random.choice([0, 0.001, 0.005]))
                connection.close()
            except OSError:
                pass


class Watcher(Session):
    """Adds one to a counter by reading it under `WATCH`, and logs its name in the same transaction."""

    def run(self):
        while not self.load.stopping.wait(0.05):
            port, key = self.random.choice(list(PORTS)), self.random.choice(COUNTERS)
            try:
                connection = self.load.cluster.connect(self.random.randrange(self.load.cluster.nodes), 2, TIMEOUT_S, PORTS[port])
                connection.call("SELECT", database_of(key))
                for _ in range(50):
                    if self.load.stopping.is_set() or not self.increment(connection, port, key):
                        break
                connection.close()
            except OSError:
                pass

    def increment(self, connection, port, key):
        self.count += 1
        if connection.call("WATCH", key) != "OK" or code(seen := connection.call("GET", key)):
            return False
        time.sleep(self.random.choices([0.005, 0.1, 2], [100, 10, 1])[0])
        name, value = f"{self.name}.{self.count}", int(seen or 0) + 1
        self.load.apps["watches"].append(attempt := dict(port=port, key=key, name=name, value=value, reply=SILENCE))
        connection.send(("MULTI",), ("SET", key, value), ("RPUSH", f"{key}-log", name), ("EXEC",))
        attempt["reply"] = [connection.read() for _ in range(4)][-1]
        return not code(attempt["reply"])


class Subscriber(Session):
    """Listens until it is disconnected, and then subscribes again. `settle` ends it with a `PING`."""

    def run(self):
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        self.connection, self.ended = None, threading.Event()
        while not self.load.stopping.wait(0.05):
            channels = self.random.choice([None, ["news:trades", *(f"news:{tag}" for tag in self.load.tags + NUMBERED)]])
            spell = dict(channels=channels, heard=[], closed=None)
            try:
                spell["opened"] = time.monotonic()
                connection = self.load.cluster.connect(self.random.randrange(self.load.cluster.nodes), 2, TIMEOUT_S, self.random.choice([*PORTS.values()]))
                if code(connection.call(*(("SUBSCRIBE", *channels) if channels else ("PSUBSCRIBE", "news:*")))):
                    continue
                for _ in (channels or [None])[1:]:
                    connection.read()
                spell["subscribed"], self.connection = time.monotonic(), connection
                self.load.apps["subscriptions"].append(spell)
                connection.socket.settimeout(None)
                while (message := connection.read())[0] != "pong":
                    spell["heard"].append(tuple(message[-2:]))
            except OSError:
                spell["closed"], self.connection = time.monotonic(), None
        self.ended.set()


def prepare(cluster, tags):
    connection = cluster.connect(offset=PORTS["durable"])
    replies = [connection.call("SCRIPT", "LOAD", LOADED), connection.call("FUNCTION", "LOAD", LIBRARY)]
    for player in sum(players(tags), []):
        replies += [call_on(connection, "SET", f"{player}purse", GOLD), call_on(connection, "HSET", f"{player}bag", "sword", SWORDS)]
    replies += [connection.call("SELECT", 1), connection.call("XGROUP", "CREATE", "db1:stream", "g", 0, "MKSTREAM")]
    assert not any(map(code, replies)), replies


def clients(load):
    prepare(load.cluster, load.tags)
    load.apps = dict(sessions={}, watches=[], subscriptions=[], tags=load.tags)
    names = (f"app{n}" for n in range(1000))
    scripted = [ScriptToken(load, next(names)).on(tags) for tags in [load.tags, load.tags[:2], *([tag] for tag in NUMBERED)]]
    scripted += [ScriptConnections(load, next(names)).mix_databases() for _ in range(5)]
    scripted += [ScriptClient(load, next(names), port).mix_databases() for port in ("fast", "durable")]
    tokens = [("trade", 0)] * 5 + [("trade", 2), ("publish", 0)] + [(task, n) for task in ("push", "take") for n in (0, 1, 2)]
    plain = [("trade", "fast"), ("trade", "durable")] * 2 + [("publish", "durable")] + [("push", "durable")] * 2 + [("take", "durable")] * 16
    tasks = [TaskToken(load, next(names)).assign(task, n).within(n) for task, n in tokens]
    tasks += [TaskClient(load, next(names), port).assign(task) for task, port in plain]
    tasks += [kind(load, next(names)).assign("trade") for kind in [TaskConnections] * 3 + [Deserter]]
    load.subscribers = [Subscriber(load, next(names)) for _ in range(6)]
    return load.subscribers + scripted + tasks + [Watcher(load, next(names)) for _ in range(6)]


def settle(load):
    """Lets the last chains end and the last messages arrive. A subscriber that then answers was never disconnected."""
    time.sleep(1)
    until(lambda: load.cluster.status()["chains"]["unfinished"] == 0, 10, "every chain to end")
    time.sleep(1)
    for subscriber in load.subscribers:
        if connection := subscriber.connection:
            connection.send(("PING",))
            assert subscriber.ended.wait(10), "a subscriber's connection is stuck"


def read_state(cluster, tags):
    connection, state = cluster.connect(), {}
    reads = [("XRANGE", f"{tag}stream-of-scripts", "-", "+") for tag in tags + NUMBERED]
    for player in sum(players(tags), []):
        reads += [("GET", f"{player}purse"), ("HGET", f"{player}bag", "sword"), ("LRANGE", f"{player}trades", 0, -1)]
    for key, verb in QUEUES.items():
        reads += [("XRANGE", key, "-", "+")] if verb == "XREADGROUP" else [("LRANGE", key, 0, -1), ("LRANGE", f"{key}-done", 0, -1)]
    for key in COUNTERS:
        reads += [("GET", key), ("LRANGE", f"{key}-log", 0, -1)]
    for verb, key, *rest in reads:
        state[key] = reply = call_on(connection, verb, key, *rest)
        assert not code(reply), f"{verb} {key} got {reply}"
    # Nothing is acknowledged, so the group's pending entries are all that it ever delivered.
    pending = {entry[0] for entry in call_on(connection, "XPENDING", "db1:stream", "g", "-", "+", 1 << 30)}
    entries = state["db1:stream"]
    state["db1:stream"], state["db1:stream-done"] = ([name for at, (_, name) in entries if (at in pending) == is_done] for is_done in (False, True))
    assert connection.call("SCRIPT", "EXISTS", SCRIPTS[1][1]) == [1] and connection.call("FUNCTION", "LIST"), "a loaded script is gone"
    return state
