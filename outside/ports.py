"""What the contract says of the fast and durable ports, and of a halted connection, that needs no load."""

import signal
import time

from cluster import pause, send_signal
from letter import A, B, info, rule, same, worker_of
from pools import PORTS
from resp import code


def pipeline(connection, *commands):
    connection.send(*commands)
    return [connection.read() for _ in commands]


@rule(nodes=3, workers=3, copies=2)
def plain_commands_span_slots_and_have_no_session(cluster):
    for port in ("fast", "durable"):
        c = cluster.connect(1, offset=PORTS[port])
        same(pipeline(c, ("MSET", A, 1, B, 2), ("MGET", B, "none", A), ("EXISTS", A, B, A), ("TOUCH", A, B), ("DBSIZE",),
                      ("DEL", A, B, "none"), ("SET", B, 3), ("FLUSHALL",), ("SET", A, 4), ("KEYS", "*"), ("UNLINK", A, B)),
             ["OK", ["2", None, "1"], 3, 2, 2, 2, "OK", "OK", "OK", [A], 1])
        waits = pipeline(c, ("SESSION", "WAIT", 5000), ("WAITAOF", 1, 0, 0))
        same([code(reply) or reply for reply in waits], ["ERR", "ERR"] if port == "fast" else [1, [1, 1]])
        for words in [("INFO",), ("ACK", 1), ("RESET",)]:
            assert str(cluster.port) in (reply := c.call("SESSION", *words)).text, reply


@rule(op_timeout_ms=700, lease_ms=10_000)
def a_stuck_shard_halts_only_a_session(cluster):
    own, plain = cluster.connect(), cluster.connect(offset=PORTS["fast"])
    victim, token = [worker_of(cluster, 0)], own.call("SESSION", "NEW")
    assert victim != [worker_of(cluster, 3)]
    pause(victim)
    started = time.monotonic()
    *refusals, read = pipeline(plain, ("MSET", A, 1, f"{B}half", 1), ("GET", A), ("INCR", B))
    same(([code(reply) for reply in refusals], read), (["INDOUBT", "TRYAGAIN"], 1))
    assert time.monotonic() - started > 0.69
    first, halted = pipeline(own, ("INCR", f"{A}debit"), ("INCR", f"{B}credit"))
    same((code(first), code(halted)), ("INDOUBT", "HALTED"))
    assert all(str(words) in halted.text for words in ["INDOUBT", "SESSION RESET", cluster.port + 4, cluster.port + 5]), halted
    same((own.call("SESSION", "DO", token, "INCR", B)[1], own.call("PING")), (2, "PONG"))
    send_signal(victim, signal.SIGCONT)
    cluster.wait_healthy()
    assert "issued" in info(own)
    same([own.call("SESSION", "RESET"), own.call("GET", f"{B}credit"), plain.call("GET", B)], ["OK", None, "2"])
