"""A loaded cluster of an earlier release is upgraded as the operations guide says, while its clients go on working."""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count

import goods
from cluster import kill, sh
from fleet import PORT, Fleet, recorded
from letter import WORKLOAD, info, rule, same
from record import read_lists, tags_of
from resp import as_map, code

READS = dict(string=("GET",), hash=("HGETALL",), list=("LRANGE", 0, -1), set=("SMEMBERS",), zset=("ZRANGE", 0, -1, "WITHSCORES"),
             stream=("XRANGE", "-", "+"))
BATCH = 500
LIBRARY = "#!lua name=shop\nredis.register_function('length', function(keys) return redis.call('XLEN', keys[1]) end)"
EXTRAS, DATABASES = range(24), (0, 3, 15)
TRADERS, PURSES, GOLD = 48, 16, 1_000_000


def pipelined(connection, commands):
    replies = []
    for start in range(0, len(commands), BATCH):
        connection.send(*commands[start : start + BATCH])
        replies += [connection.read() for _ in commands[start : start + BATCH]]
    assert not (errors := [reply for reply in replies if code(reply)]), errors[0]
    return replies


def fill(fleet):
    """Every type, in every size, with and without deadlines, and written over often enough for logs to be compacted."""
    dice, commands = random.Random(1), []
    text = lambda length: dice.randbytes(length).decode("latin-1")
    for n in range(3000):
        key, size = f"rest:{n % 2000}:{n % 5}", dice.choice([1, 3, 3, 40, 600])
        commands.append([("SET", key, text(size * size // 2)), ("RPUSH", key, *(text(9) for _ in range(size))),
                         ("SADD", key, *(text(5) for _ in range(size))), ("HSET", key, *(text(6) for _ in range(2 * size))),
                         ("ZADD", key, *(word for _ in range(size) for word in (dice.uniform(-1e9, 1e9), text(7))))][n % 5])
        commands += dice.choice([[], [], [], [("EXPIRE", key, 9000 + n)], [("DEL", key)]])
    pipelined(fleet.connect(offset=5), commands)
    for _ in range(4):
        pipelined(fleet.connect(offset=5), [("SET", f"rest:large{n}", text(2_000_000)) for n in range(6)])


def fill_extras(fleet):
    """Streams with groups, fields with deadlines, the types that are kept as others, and Lua. Returns the script's digest."""
    c = fleet.connect(offset=5)
    same(c.call("FUNCTION", "LOAD", LIBRARY), "shop")
    digest = c.call("SCRIPT", "LOAD", "return redis.call('PFCOUNT', KEYS[1])")
    for database in DATABASES:
        same(c.call("SELECT", database), "OK")
        for n in EXTRAS:
            stream, entries = f"stream:{n}", range(1, 10 + n * n)
            pipelined(c, [("XADD", stream, f"{entry}-1", "n", entry) for entry in entries] + [
                ("XGROUP", "CREATE", stream, "group", 0), ("XREADGROUP", "GROUP", "group", "ann", "COUNT", 6, "STREAMS", stream, ">"),
                ("XACK", stream, "group", "2-1"), ("XCLAIM", stream, "group", "bob", 0, "3-1"), ("XDEL", stream, "8-1"),
                ("HSET", f"buffs:{n}", "a", 1, "b", 2), ("HEXPIRE", f"buffs:{n}", 9000 + n, "FIELDS", 1, "a"),
                ("PFADD", f"seen:{n}", *entries), ("SETBIT", f"bits:{n}", 1000 * n + database, 1), ("GEOADD", f"map:{n}", n, database, "inn")])
    return digest


def extras(fleet, digest):
    """What `fill_extras` left that a key's value does not show."""
    c, found = fleet.connect(offset=5), {}
    for database in DATABASES:
        same(c.call("SELECT", database), "OK")
        for n in EXTRAS:
            pending, *rest = pipelined(c, [
                ("XPENDING", f"stream:{n}", "group", "-", "+", 100), ("XINFO", "GROUPS", f"stream:{n}"), ("XINFO", "STREAM", f"stream:{n}"),
                ("HPEXPIRETIME", f"buffs:{n}", "FIELDS", 2, "a", "b"), ("FCALL", "length", 1, f"stream:{n}"), ("EVALSHA", digest, 1, f"seen:{n}")])
            found["extras", database, n] = [(entry, consumer, deliveries) for entry, consumer, _, deliveries in pending], rest
    return found


def trade(fleet, trader):
    """Sends chains as 0.3.0 took them, until one is not confirmed. Returns how many were. Later releases refuse `APPEND` in a new chain."""
    dice, c = random.Random(trader), fleet.connect(trader % fleet.nodes, offset=5)
    for confirmed in count():
        payer, payee = (f"trade:purse{n}" for n in dice.sample(range(PURSES), 2))
        steps = [("DEBIT", payer, 3), ("RPUSH", f"trade:list{trader}", confirmed), ("INCRBY", payee, 3), ("APPEND", f"trade:text{trader}", "x")]
        replies = None
        with suppress(OSError):
            c.send(("MULTI", "CHAIN"), *steps, ("EXEC",))
            replies = [c.read() for _ in range(len(steps) + 2)][-1]
        if not isinstance(replies, list):
            return confirmed


@contextmanager
def trading(fleet):
    """Keeps chains open until the body has ended the cluster. The list that it gives then has each trader's count."""
    pipelined(fleet.connect(offset=5), [("SET", f"trade:purse{n}", GOLD) for n in range(PURSES)])
    confirmed = []
    with ThreadPoolExecutor(TRADERS) as threads:
        counts = threads.map(lambda trader: trade(fleet, trader), range(TRADERS))
        try:
            time.sleep(2)
            yield confirmed
        finally:
            fleet.kill()
    confirmed += counts


def whole_trades(fleet):
    """How many chains of each trader stand. Each must be whole."""
    c = fleet.connect(offset=5)
    lists = pipelined(c, [("LRANGE", f"trade:list{trader}", 0, -1) for trader in range(TRADERS)])
    counts = pipelined(c, [("STRLEN", f"trade:text{trader}") for trader in range(TRADERS)])
    same(lists, [[str(n) for n in range(length)] for length in counts])
    same(sum(map(int, pipelined(c, [("GET", f"trade:purse{n}") for n in range(PURSES)]))), PURSES * GOLD)
    return counts


def contents(fleet, skipped, digest):
    """Everything in each database, but for the keys that have one of the `skipped` texts."""
    return extras(fleet, digest) | {(database, key): value for database in DATABASES for key, value in keys_of(fleet, database, skipped).items()}


def keys_of(fleet, database, skipped):
    """Each key's value and deadline."""
    c = fleet.connect(offset=5, timeout=60)
    same(c.call("SELECT", database), "OK")
    keys = [key for key in c.call("KEYS", "*") if not any(text in key for text in skipped)]
    kinds = pipelined(c, [("TYPE", key) for key in keys])
    values = pipelined(c, [(READS[kind][0], key, *READS[kind][1:]) for key, kind in zip(keys, kinds)])
    # Releases print the same score differently.
    comparable = dict(hash=as_map, set=sorted, zset=lambda words: (words[::2], [float(score) for score in words[1::2]]))
    values = [comparable.get(kind, lambda value: value)(value) for kind, value in zip(kinds, values)]
    return dict(zip(keys, zip(values, pipelined(c, [("PEXPIRETIME", key) for key in keys]))))


def expect_contents(fleet, skipped, digest, wanted):
    found = contents(fleet, skipped, digest)
    assert not (changed := [key for key in found | wanted if found.get(key) != wanted.get(key)]), f"{len(changed)} keys changed: {changed[:5]}"


def lose_a_write(fleet):
    """A token that a rollback has taken a write from, and the words that it is told."""
    for attempt in range(20):
        c, workers = fleet.connect(), [p["pid"] for p in fleet.wait_healthy()["processes"] if p["role"] == "worker"]
        token, _ = c.call("SESSION", "DO", c.call("SESSION", "NEW"), "INCR", f"lost{attempt}")
        kill(workers)
        if code(told := c.call("SESSION", "WAIT", 10_000, token)) == "ROLLBACK":
            return token, told
    raise AssertionError("no rollback took a write")


def upgrade(cluster, end, nodes, **settings):
    cluster.stop()
    old, backup = os.environ["OLD_TIDEMARK"], f"{cluster.dir}-backup"
    with Fleet(old, f"{cluster.dir}-fleet", nodes, workers=2, shards=12, tuning=dict(on_crash="rollback"), **settings) as fleet:
        fleet.start().wait_healthy()
        fill(fleet)
        digest = fill_extras(fleet)
        loser, told = lose_a_write(fleet)
        fleet.tuning = {}
        fleet.configure()
        fleet.stop()
        fleet.start().wait_healthy()
        # Native clients leave receipts of another kind in the logs.
        sh(old, "bench", WORKLOAD, "--cluster", f"{fleet.hosts[0]}:{PORT}", "--password-file", f"{fleet.root}/password",
           "--sessions", 2000, "--rate", 10_000, "--seconds", 1, "--threads", 1, "--overwrite", stdout=sys.stderr)
        c, tags, idle = fleet.connect(), tags_of(fleet), {}
        for key in tags_of(fleet, "idle"):
            before = c.call("SESSION", "NEW")
            idle[key] = before, c.call("SESSION", "DO", before, "INCRBY", key, 7)[0]
            same(c.call("SESSION", "WAIT", 5000, idle[key][1]), 1)
        skipped = [*tags, "trade:"]
        at_rest = contents(fleet, skipped, digest)

        with recorded(fleet, nodes, with_goods=True) as history:
            began = time.monotonic()
            with trading(fleet) as confirmed:
                fleet.run("backup", backup)
                end(fleet)
            for member in fleet.members(fleet.hosts):
                fleet.etcd.stop(member)
            fleet.binary, history["upgraded_at"] = cluster.binary, time.monotonic()
            fleet.start().wait_healthy()
            expect_contents(fleet, skipped, digest, at_rest)
            trades = whole_trades(fleet)
            unconfirmed = [stand - told for stand, told in zip(trades, confirmed)]
            assert set(unconfirmed) <= {0, 1}, f"chains were lost or repeated: {unconfirmed}"
            assert any(unconfirmed) or end is Fleet.stop, "the run proves little, with no chain open at its end"
            # The upgraded files must be good for more than one start, and for the loss of a disk.
            fleet.power_off()
            if settings["copies"] == 2:
                fleet.empty(0)
            fleet.start().wait_healthy()
            with Fleet(cluster.binary, f"{cluster.dir}-restored", 1, shards=5, port=9500) as fresh:
                fresh.start().wait_healthy()
                fresh.run("restore", backup)
                expect_contents(fresh, skipped, digest, at_rest)
                assert any(whole_trades(fresh)), "the backup has no chain"
                history.update(backups=[(began, read_lists(fresh, tags=tags))], goods=[goods.read_goods(fresh, tags)])

        expect_contents(fleet, skipped, digest, at_rest)
        same(whole_trades(fleet), trades)
        c = fleet.connect(nodes - 1)
        same(c.call("SESSION", "INFO", loser), told)
        for key, (before, after) in idle.items():
            same([c.call("SESSION", "RETRY", before, "INCRBY", key, 7)[1], info(c, after)["committed"]], [7, 1])
            same([c.call("SESSION", "RETRY", after, "INCR", key)[1], c.call("GET", key)], [8, "8"])
        print(f"{len(at_rest)} keys at rest were kept, and {sum(trades)} chains, of which {sum(unconfirmed)} were never confirmed")


def register(end, **settings):
    body = lambda cluster: upgrade(cluster, end, **settings)
    body.__name__ = f"an_upgrade_after_{end.__name__}_keeps_everything_" + "_".join(f"{name}_{value}" for name, value in settings.items())
    rule()(body)


for end in (Fleet.stop, Fleet.kill, Fleet.power_off):
    for copies, etcd in [(1, False), (2, False), (1, True), (2, True)]:
        register(end, nodes=5 if end is Fleet.power_off else 3, copies=copies, etcd=etcd)
