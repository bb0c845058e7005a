"""What the clients do. Each step is one call, and judges nothing."""

import contextlib
import hashlib
import itertools
import random
import socket
import threading
import time
from collections.abc import Callable

from fleet import Fleet
from record import SILENCE, whole
from resp import Connection, code

from .clients import Client, Router, TokenClient, Words
from .history import OPENING, WELL, Call, Fate, History, Place, State, Subscription

DATABASES = (0, 1, 2)
TAGS = [f"{{f{n}}}" for n in range(12)]
# Queues, streams, channels and watched keys are few, so that their clients meet.
BUSY = TAGS[:3]
LISTS = ["pushed", "left", "right", "steps", "watched", "jobs", "token-jobs", "done", "said", "timers", "ordered", "secret"]

# What it draws cannot be drawn again, so a recovery that ran it again would store something else.
BODY = """local drawn = redis.call('TIME')[2] .. ':' .. math.random(1000000)
redis.call('HSET', KEYS[3], ARGV[1], drawn)
return {redis.call('RPUSH', KEYS[1], ARGV[1]), redis.call('RPUSH', KEYS[2], ARGV[1]), drawn}"""
LIBRARY = f"#!lua name=outside\nredis.register_function('both', function(KEYS, ARGV) {BODY} end)"
LOGIN = ("AUTH", "game", "the-game's-own-secret")
USERS = f"user game on >{LOGIN[2]} ~*pushed %R~* &* +@all -@admin\n"


def prepare(connection: Connection) -> None:
    commands: list[tuple[str | int, ...]] = [("SCRIPT", "LOAD", BODY), ("FUNCTION", "LOAD", LIBRARY)]
    for database in DATABASES:
        commands.append(("SELECT", database))
        for tag in TAGS:
            commands += [("SET", f"{tag}gold", OPENING), ("HSET", f"{tag}bag", "swords", OPENING), ("SET", f"{tag}well", WELL)]
            commands.append(("XGROUP", "CREATE", f"{tag}stream", "group", 0, "MKSTREAM"))
    for command in commands:
        assert not code(reply := connection.call(*command)), f"{command[0]} got {reply}"


def read_state(connection: Connection) -> State:
    state = State()
    for database in DATABASES:
        connection.call("SELECT", database)
        for tag in TAGS:
            stream = (database, f"{tag}stream")
            commands = [("GET", f"{tag}gold"), ("HGET", f"{tag}bag", "swords"), ("HGETALL", f"{tag}drawn"), ("XRANGE", stream[1], "-", "+")]
            connection.send(*commands, ("XPENDING", stream[1], "group", "-", "+", WELL), *(("LRANGE", tag + end, 0, -1) for end in LISTS))
            gold, swords, drawn, entries, pending, *lists = replies = [connection.read() for _ in range(5 + len(LISTS))]
            assert not any(map(code, replies)), f"the last reads got {next(filter(code, replies))}"
            state.values[database, f"{tag}account"] = {"gold": gold, "swords": swords}
            state.values[database, f"{tag}drawn"] = dict(zip(drawn[::2], drawn[1::2], strict=True))
            state.lists |= {(database, tag + end): names for end, names in zip(LISTS, lists, strict=True)}
            state.lists[stream] = [fields[1] for _, fields in entries]
            state.ids[stream] = {fields[1]: entry for entry, fields in entries}
            state.owners[stream] = {entry: owner for entry, owner, *_ in pending}
    return state


def push(client: Client) -> None:
    call = client.new_call("push", key := f"{client.dice.choice(TAGS)}pushed")
    if rank := client.perform(call, key, ("RPUSH", key, call.name)):
        call.ranks = (rank,)


def pipeline(client: Client) -> None:
    """Pushes onto one list. It has not asked for redirections, so they must run in order however it pauses."""
    key, router = f"{client.dice.choice(TAGS)}pushed", client.router
    calls = [client.new_call("pipelined", key) for _ in range(8)]
    for earlier, call in itertools.pairwise(calls):
        call.detail = earlier
    try:
        router.may_redirect = False
        owner, connection = router.listed_owner(key), router.open(router.address(key))
        for call in calls:
            # In pieces, so that a shard can move between two of them.
            time.sleep(0.7 if client.dice.random() < 0.002 else client.dice.choice([0, 0.005]))
            connection.send(("RPUSH", key, call.name))
        for call, reply in [(call, connection.read()) for call in calls]:
            if code(reply) == "MOVED":
                call.surprise = reply.text
            elif code(reply) != "INDOUBT":
                client.answer(call, reply, is_final=router.port.endswith("durable"))
        router.redirections["moved within a pipeline"] += len({owner, router.listed_owner(key)} - {None}) == 2
    except OSError:
        router.forget()


def new_trade(client: Client) -> tuple[Call, list[Words]]:
    buyer, seller, *witnesses = client.dice.sample(TAGS, 4)
    gold, swords, steps = client.dice.randint(1, 15), client.dice.randint(1, 15), [f"{tag}steps" for tag in witnesses]
    call = client.new_call("chain", *steps, detail=(buyer, seller, gold, swords))
    debits = ("DEBIT", f"{buyer}gold", gold), ("HDEBIT", f"{seller}bag", "swords", swords)
    credits = ("INCRBY", f"{seller}gold", gold), ("HINCRBY", f"{buyer}bag", "swords", swords)
    return call, [*debits, *credits, *(("RPUSH", key, call.name) for key in steps)]


def trade(client: Client) -> None:
    call, steps = new_trade(client)
    if replies := client.perform(call, str(steps[0][1]), *steps):
        call.ranks = tuple(replies[4:])


def order(client: Client) -> None:
    """A trade under a name. It is sent again, through any node, until it has had two outcomes."""
    call, steps = new_trade(client)
    key = f"order:{call.name}"
    while len(call.outcomes) < 2 and not client.stopping.is_set():
        reply = client.router.exchange(key, [("CHAIN", "ONCE", key, 3600, *whole("CHAIN", steps)[1:])])
        if reply == SILENCE or code(reply) in ("OOM", "TRYAGAIN", "INDOUBT", "CLUSTERDOWN"):
            client.counts["orders resent"] += 1
            time.sleep(0.05)
            continue
        call.outcomes.append(reply)
        if len(call.outcomes) == 1:
            client.answer(call, reply, is_final=True)
            call.ranks = tuple(call.reply[4:]) if call.reply else ()


def pour(client: Client) -> None:
    well, pail = f"{TAGS[0]}well", f"{TAGS[1]}pail"
    client.perform(client.new_call("pouring chain"), well, ("DEBIT", well, 1), ("INCR", pail))


def gauge(client: Client) -> None:
    """Reads the credits, and then the debits."""
    well, pail, credits = f"{TAGS[0]}well", f"{TAGS[1]}pail", client.new_call("read")
    client.perform(credits, pail, ("GET", pail))
    client.perform(client.new_call("gauge", detail=credits), well, ("GET", well))


def script(client: Client) -> None:
    """In a numbered database its keys have any slots."""
    tag = client.dice.choice(TAGS)
    keys = f"{tag}left", f"{client.dice.choice(TAGS) if client.database else tag}right"
    call = client.new_call("script", *keys, detail=(client.database, f"{tag}drawn"))
    start = client.dice.choice([("EVAL", BODY), ("EVALSHA", hashlib.sha1(BODY.encode()).hexdigest()), ("FCALL", "both")])
    if reply := client.perform(call, keys[0], (*start, 3, *keys, f"{tag}drawn", call.name)):
        call.ranks = tuple(reply[:2])


def watch(client: Client) -> None:
    """Pushes a name only if the last is still the one that it read."""
    key, router = f"{client.dice.choice(BUSY)}watched", client.router
    try:
        connection = router.open(router.address(key))
    except OSError:
        return router.forget()
    if router.exchange(key, [("WATCH", key)], connection) != "OK":
        return router.forget()
    if (last := router.exchange(key, [("LINDEX", key, -1)], connection)) == SILENCE or code(last):
        return router.forget()
    time.sleep(client.dice.choice([0, 0, 0.01, 0.01, 0.3]))
    call = client.new_call("watch", key, detail=last)
    if replies := client.perform(call, key, ("RPUSH", key, call.name), pinned=connection):
        call.ranks = tuple(replies)
    elif call.replied < float("inf") and not call.surprise:
        call.fate = Fate.NEVER


def produce(client: Client) -> None:
    key = client.dice.choice(BUSY) + client.dice.choice(["jobs", "token-jobs"])
    call = client.new_call("job", detail=(client.database, key))
    client.perform(call, key, ("RPUSH", key, call.name))


def consume(client: Client) -> None:
    """Only tokens pop from `token-jobs`. They learn every pop's fate, so nothing may be missing there."""
    tag = client.dice.choice(BUSY)
    if client.dice.random() < 0.5:
        key = tag + ("token-jobs" if isinstance(client, TokenClient) else "jobs")
        client.perform(client.new_call("pop", detail=(client.database, key)), key, ("BLPOP", key, 0.1))
    else:
        key, done = tag + client.dice.choice(["jobs", "token-jobs"]), f"{tag}done"
        client.perform(client.new_call("move", detail=(client.database, done)), key, ("BLMOVE", key, done, "LEFT", "RIGHT", 0.1))


def append(client: Client) -> None:
    call = client.new_call("entry", key := f"{client.dice.choice(BUSY)}stream")
    client.perform(call, key, ("XADD", key, "*", "name", call.name))


def deliver(client: Client) -> None:
    key = f"{client.dice.choice(BUSY)}stream"
    command = ("XREADGROUP", "GROUP", "group", client.name, "COUNT", 2, "BLOCK", 100, "STREAMS", key, ">")
    client.perform(client.new_call("delivery", detail=(client.database, key)), key, command)


def publish(client: Client) -> None:
    call = client.new_call("message", key := f"{client.dice.choice(BUSY)}said")
    client.perform(call, key, ("RPUSH", key, call.name), ("PUBLISH", f"{key}{client.database}", call.name))


def set_timer(client: Client) -> None:
    call = client.new_call("timer", key := f"{client.dice.choice(BUSY)}timers")
    client.perform(call, key, ("RPUSH", key, call.name), ("SET", f"{key}/{call.name}", 1, "PX", client.dice.choice([5, 50, 500])))


def trespass(client: Client) -> None:
    """Its user may write to the first key, and only read the second."""
    tag = client.dice.choice(TAGS)
    own, secret = f"{tag}pushed", f"{tag}secret"
    call = client.new_call(client.dice.choice(["trespass", "trespassing chain"]), secret)
    both = ("LTRIM", own, 0, -1), ("RPUSH", secret, call.name)
    script = ("EVAL", "return redis.call('RPUSH', ARGV[1], ARGV[2])", 1, own, secret, call.name)
    client.perform(call, own, *(both if call.kind.endswith("chain") else client.dice.choice([both, both[1:], (script,)])))


def span_databases(client: Client) -> None:
    """One connection's session, which is answered from memory, writes to the databases by turns."""
    with contextlib.suppress(OSError), contextlib.closing(client.router.fleet.connect(client.dice.randrange(3))) as connection:
        first = None
        for _ in range(50):
            database, key = client.dice.choice(DATABASES), f"{client.dice.choice(TAGS)}ordered"
            call = client.new_call("ordered")
            call.pushes, call.detail = ((database, key),), (first := first or call.name)
            connection.send(("SELECT", database), ("RPUSH", key, call.name))
            if code(connection.read()) or code(connection.read()):
                return


Step = Callable[[Client], None]
ON_ANY_PORT: list[Step] = [push, trade, pour, gauge, script, produce, consume, append, deliver, publish, set_timer]


class Subscriber(threading.Thread):
    """Subscribes again, somewhere else, whenever it is disconnected."""

    def __init__(self, router: Router, history: History, log: Place) -> None:
        super().__init__(daemon=True)
        self.router, self.history, self.log = router, history, log
        self.is_stopping = False

    def run(self) -> None:
        while not self.is_stopping:
            with contextlib.suppress(OSError):
                self.listen()
            self.router.forget()
            time.sleep(0.1)

    def listen(self) -> None:
        database, key = self.log
        is_of_expiry, verb = key.endswith("timers"), self.router.dice.choice(["SUBSCRIBE", "PSUBSCRIBE"])
        # Of the workers only the senior tells of expiries, and this subscribes in one place.
        self.connection = connection = self.router.open(self.router.any_node() if is_of_expiry else self.router.address(key))
        if code(connection.call(verb, f"__keyevent@{database}__:expired" if is_of_expiry else f"{key}{database}")):
            return
        self.history.subscriptions.append(subscription := Subscription(self.log, is_of_expiry, time.monotonic()))
        connection.socket.settimeout(None)
        try:
            while True:
                message = connection.read()[-1]
                if not is_of_expiry or message.startswith(f"{key}/"):
                    subscription.heard.append(message.removeprefix(f"{key}/"))
        finally:
            subscription.is_connected = False

    def stop(self) -> None:
        self.is_stopping = True
        with contextlib.suppress(OSError):
            self.connection.socket.shutdown(socket.SHUT_RDWR)


def clients(fleet: Fleet, history: History, seed: str) -> tuple[list[Client], list[Subscriber]]:
    def router(port: str, database: int = 0, login: Words = ()) -> Router:
        return Router(fleet, port, random.Random(dice.random()), database, login)

    dice, made = random.Random(seed), list[Client]()
    places = [(port, database) for port in ("session", "fast", "durable") for database in DATABASES]
    for port, database in [*places, *[("cluster-fast", 0), ("cluster-durable", 0)] * 2]:
        made.append(Client(f"{port}-{len(made)}", router(port, database), history, [*ON_ANY_PORT, watch, watch, order]))
        made.append(TokenClient(f"token-{port}-{len(made)}", router(port, database), history, ON_ANY_PORT))
    # These never wait, so they have the most to lose.
    for port in ("fast", "cluster-fast") * 3:
        made.append(TokenClient(f"token-{port}-{len(made)}", router(port), history, [push, script, produce, append, publish]))
    made += [Client(f"pipeline-{n}", router(port), history, [pipeline]) for n, port in enumerate(["cluster-fast", "cluster-durable"] * 2)]
    for port in ("durable", "cluster-fast"):
        made += [kind(f"game-{port}-{kind.__name__}", router(port, 0, LOGIN), history, [push, trespass]) for kind in (Client, TokenClient)]
    made += [Client(f"spanning-{n}", router("session"), history, [span_databases]) for n in range(2)]
    logs = [(database, tag + end) for database in DATABASES[:2] for tag in BUSY for end in ("said", "timers")]
    ports = ["session", "fast", "durable", "cluster-fast"]
    return made, [Subscriber(router(ports[n % 4]), history, log) for n, log in enumerate(logs * 2)]
