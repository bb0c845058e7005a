"""The rules of chains, numbered databases, blocking commands, `WATCH` and scripts that load cannot show."""

import time

from cluster import kill, until
from letter import A, B, info, rule, same, tidemark, worker_of
from pools import PORTS
from resp import code


def chain(connection, *steps, end=("EXEC",)):
    connection.send(("MULTI", "CHAIN"), *steps, end)
    return [connection.read() for _ in range(len(steps) + 2)][-1]


def roll_back(cluster, shard):
    before = cluster.wait_healthy()["worldline"]
    kill([worker_of(cluster, shard)])
    until(lambda: cluster.wait_healthy()["worldline"] > before, 30, "a rollback")


@rule()
def a_chain_is_refused_whole_and_takes_one_number(cluster):
    c = cluster.connect()
    same(c.call("SET", A, 10), "OK")
    wrong = [[("INCR", B), ("DEBIT", A, 1)], [("DEBIT", A, 1), ("INCRBY", B, 28.5)], [("INCR", B)] * 65, [("INCR", B), ("GET", A)],
             [("INCR", B), ("EVAL", "return 1", 1, A)], [("INCR", B), ("SELECT", 1)], [("INCR", B), ("FLUSHALL",)], [("DEBIT", A, -1), ("INCR", B)]]
    for steps in wrong:
        assert code(chain(c, *steps)), steps
    same(info(c)["issued"], 1)
    same(chain(c, ("DEBIT", A, 1), *[("INCR", B)] * 63), [9, *range(1, 64)])
    same(code(chain(c, ("DEBIT", A, 1), ("DEBIT", B, 64), ("INCR", A))), "INSUFFICIENT")
    same((info(c)["issued"], info(c)["committed"], c.call("GET", A), c.call("GET", B)), (3, 3, "9", "63"))


@rule()
def a_later_step_that_fails_stops_nothing_and_is_counted(cluster):
    c = cluster.connect()
    same([c.call("SET", A, 10), c.call("RPUSH", B, "x")], ["OK", 1])
    debit, credit, last = chain(c, ("DEBIT", A, 3), ("INCRBY", B, 3), ("RPUSH", B, "y"))
    same((debit, code(credit), last, c.call("GET", A)), (7, "WRONGTYPE", 2, "7"))
    until(lambda: cluster.status()["chains"]["failed"] == 1, 5, "the failure to be counted")
    same((code(chain(c, ("DEBIT", A, 3), ("DEBIT", B, 0), ("INCRBY", B, 3))), c.call("GET", A)), ("WRONGTYPE", "7"))


@rule(on_crash="recover", checkpoint_ms=300, min_checkpoint_ms=300)
def a_pay_back_makes_an_expired_key_again_with_its_deadline(cluster):
    c = cluster.connect()
    same(c.call("SET", A, 10, "PX", 60_000), "OK")
    deadline = c.call("PEXPIRETIME", A)
    c.send(("MULTI", "CHAIN"), ("DEBIT", A, 3), ("DEBIT", B, 1), ("EXEC",))
    other = cluster.connect()
    delete = "if redis.call('GET', KEYS[1]) == '7' then return redis.call('DEL', KEYS[1]) end"
    is_deleted, began = False, time.monotonic()
    while not is_deleted and time.monotonic() < began + 2:
        is_deleted = other.call("EVAL", delete, 1, A)
    same(code([c.read() for _ in range(4)][-1]), "INSUFFICIENT")
    same((c.call("GET", A), c.call("PEXPIRETIME", A)), ("3" if is_deleted else "10", deadline))


@rule(nodes=2)
def a_retried_chain_gives_its_first_reply_after_a_restart(cluster):
    c, steps = cluster.connect(), [("DEBIT", A, 3), ("INCRBY", B, 3)]
    tokens = [c.call("SESSION", "NEW") for _ in range(2)]
    refused = chain(c, *steps, end=("SESSION", "DO", tokens[0], "EXEC"))[1]
    same((code(refused), c.call("SET", A, 10)), ("INSUFFICIENT", "OK"))
    same(chain(c, *steps, end=("SESSION", "DO", tokens[1], "EXEC"))[1], [7, 3])
    cluster.stop()
    for offset in PORTS.values():
        c = (cluster if offset else cluster.start()).connect(1, offset=offset)
        same([chain(c, *steps, end=("SESSION", "RETRY", token, "EXEC"))[1] for token in tokens], [refused, [7, 3]])
        same([c.call("GET", A), c.call("GET", B)], ["7", "3"])


@rule()
def nothing_spans_two_databases(cluster):
    c = cluster.connect(offset=PORTS["durable"])
    for database in range(16):
        same([c.call("SELECT", database), c.call("GET", A), c.call("SET", A, database)], ["OK", None, "OK"])
    same([c.call("RENAME", A, B), c.call("KEYS", "*"), c.call("DBSIZE")], ["OK", [B], 1])
    for words in [("SELECT", 16), ("MOVE", B, 1), ("SWAPDB", 1, 2), ("COPY", B, A, "DB", 1), ("EVAL", "return redis.call('SELECT', 1)", 0)]:
        assert code(c.call(*words)), words
    token = c.call("SESSION", "NEW")
    same([c.call("SELECT", 3), c.call("FLUSHDB"), c.call("SESSION", "DO", token, "GET", B)[1]], ["OK", "OK", "15"])
    same([c.call("SELECT", 0), c.call("FLUSHDB"), c.call("SELECT", 4), c.call("GET", A)], ["OK", "OK", "OK", "4"])
    same((len(cluster.status()["shards"]), c.call("FLUSHALL"), c.call("SELECT", 5), c.call("DBSIZE")), (4, "OK", "OK", 0))


@rule(nodes=2)
def waiters_are_served_in_order_and_one_that_left_takes_nothing(cluster):
    waiters = [cluster.connect(n % 2, offset=offset) for n, offset in enumerate([*PORTS.values()] * 2)]
    for waiter in waiters:
        waiter.send(("BLPOP", A, 0))
        time.sleep(0.3)
    waiters.pop(0).close()
    # Longer than `--op-timeout-ms`, which does not apply to a waiter.
    time.sleep(4)
    c = cluster.connect()
    same(c.call("RPUSH", A, *"abcdef"), 6)
    same(([waiter.read()[1] for waiter in waiters], c.call("LRANGE", A, 0, -1)), ([*"abcde"], ["f"]))


@rule(nodes=2, copies=1, on_crash="recover")
def a_waiter_and_a_subscriber_outlast_a_drain_and_a_waiter_its_worker(cluster):
    waiter, listener, c = (cluster.connect(offset=PORTS["durable"]) for _ in range(3))
    same(listener.call("SUBSCRIBE", A), ["subscribe", A, 1])
    waiter.send(("BLPOP", A, 0), ("XREAD", "BLOCK", 0, "STREAMS", f"{A}s", "$"))
    same(tidemark(cluster, "drain", cluster.status()["shards"][0]["node"], "--dir", cluster.dir).returncode, 0)
    same([c.call("PUBLISH", A, "m"), listener.read()], [1, ["message", A, "m"]])
    same([c.call("RPUSH", A, "x"), waiter.read()], [1, [A, "x"]])
    time.sleep(1.5)
    kill([worker_of(cluster, 0)])
    entry = c.call("XADD", f"{A}s", "*", "n", 1)
    same(waiter.read(), [[f"{A}s", [[entry, ["n", "1"]]]]])


@rule()
def a_watch_fails_once_its_shard_has_restarted(cluster):
    c, other = (cluster.connect(offset=PORTS["durable"]) for _ in range(2))
    same([c.call("WATCH", A), other.call("SET", A, 1)], ["OK", "OK"])
    roll_back(cluster, 0)
    same([c.call("MULTI"), c.call("SET", A, 2), c.call("EXEC"), c.call("GET", A)], ["OK", "QUEUED", None, "1"])


@rule(on_crash="recover")
def an_endless_script_is_undone_and_costs_no_worker(cluster):
    c, workers = cluster.connect(), cluster.pids(role="worker")
    for rest in ["while true do end", "while true do pcall(function() while true do end end) end", "local s = 'x' while true do s = s .. s end",
                 "string.find(string.rep('a', 1e5), string.rep('a*', 30) .. 'b')", "while true do string.rep('x', 1e7) end"]:
        reply = c.call("EVAL", f"redis.call('SET', KEYS[1], 1) {rest}", 1, A)
        same((rest, bool(code(reply)), c.call("GET", A)), (rest, True, None))
    assert code(c.call("EVAL", "redis.call('SET', KEYS[1], 1) error('its own')", 1, A))
    same((c.call("GET", A), cluster.pids(role="worker"), cluster.wait_healthy()["worldline"]), ("1", workers, 1))
