"""The limits of docs/clients.md read to the letter: each limit is met from both sides, and going past one harms nobody else."""

import contextlib
import time

from cluster import kill, sh, until
from letter import A, B, info, rule, same
from resp import Error, code

KIB, MIB = 1 << 10, 1 << 20
MOST = 1 << 20
PASSWORD = "c0ffee" * 8


def is_cut_off(connection, *command):
    """Whether the command gets no more than a protocol error, and the connection closes. It may close mid-command."""
    with contextlib.suppress(ConnectionError):
        connection.send(command)
    try:
        reply = connection.read()
    except ConnectionError:
        return True
    return code(reply) == "ERR" and "protocol" in reply.text.lower() and connection.is_closed_by_peer()


def is_refused(connection, *command):
    """Whether the command gets one error, and the connection goes on."""
    return code(connection.call(*command)) == "ERR" and connection.call("PING") == "PONG"


def expect_unharmed(cluster, pids):
    same((cluster.wait_healthy()["worldline"], cluster.pids()), (1, pids))


@rule(nodes=3, copies=2, workers=3)
def the_largest_value_survives_its_worker_and_a_larger_one_never_runs(cluster):
    pids, c, value = cluster.pids(), cluster.connect(), "0123456789abcdef" * (4 * MIB - 64)
    same([c.call("SET", A, value), c.call("APPEND", A, "x" * KIB), code(c.call("APPEND", A, "x"))], ["OK", 64 * MIB, "ERR"])
    assert is_refused(cluster.connect(), "SET", B, "x" * (64 * MIB + 1))
    assert is_refused(cluster.connect(), "RPUSH", B, *["x" * (33 * MIB)] * 2)
    same([c.call("EXISTS", B), c.call("SESSION", "WAIT", 10_000)], [0, 4])
    expect_unharmed(cluster, pids)
    kill(cluster.pids(role="worker"))
    cluster.wait_healthy()
    assert cluster.connect(1).call("GET", A) == value + "x" * KIB, "the value came back changed"


@rule()
def a_command_past_the_limit_on_replies_or_on_copies_changes_nothing(cluster):
    c = cluster.connect()
    same([c.call("SET", A, "x" * (50 * MIB)), [len(value) for value in c.call("MGET", A, A)]], ["OK", [50 * MIB] * 2])
    same([c.call("RPUSH", B, "x" * (50 * MIB)) for _ in range(3)], [1, 2, 3])
    same([code(c.call("COPY", B, f"{B}new")), c.call("EXISTS", f"{B}new")], ["ERR", 0])
    # A rename copies nothing, so it has no such limit.
    same([c.call("RENAME", B, f"{B}new"), c.call("EXISTS", B), c.call("RENAME", f"{B}new", B)], ["OK", 0, "OK"])
    same([code(c.call("LPOP", B, 3)), c.call("LLEN", B), c.call("SESSION", "WAIT", 10_000)], ["ERR", 3, 12])


@rule()
def a_command_has_a_million_arguments_and_no_more(cluster):
    pids, c = cluster.pids(), cluster.connect()
    same(c.call("RPUSH", A, *["x"] * (MOST - 2)), MOST - 2)
    assert is_refused(cluster.connect(), "RPUSH", A, *["x"] * (MOST - 1))
    same(c.call("LLEN", A), MOST - 2)
    expect_unharmed(cluster, pids)


def transact(connection, commands):
    """The errors while they were queued, and the reply to `EXEC`."""
    same(connection.call("MULTI"), "OK")
    errors = []
    for start in range(0, len(commands), 50_000):
        connection.send(*(batch := commands[start : start + 50_000]))
        errors += [reply for reply in (connection.read() for _ in batch) if reply != "QUEUED"]
    return errors, connection.call("EXEC")


@rule()
def a_transaction_past_a_limit_runs_none_of_its_commands(cluster):
    pids, c = cluster.pids(), cluster.connect()
    for key, push, fit, too_many in [(A, "x" * MIB, 55, 57), (B, "x", MOST, MOST + 1)]:
        errors, reply = transact(c, [("RPUSH", key, push)] * too_many)
        same(({code(error) for error in errors}, code(reply), c.call("EXISTS", key)), ({"ERR"}, "EXECABORT", 0))
        assert transact(c, [("RPUSH", key, push)] * fit) == ([], list(range(1, fit + 1))), f"{fit} commands did not all run"
    same(c.call("SESSION", "WAIT", 10_000), 4)
    expect_unharmed(cluster, pids)


@rule()
def a_stranger_gets_little_room_and_half_a_minute(cluster):
    cluster.stop()
    cluster.flags["password_file"] = f"{cluster.dir}-password"
    sh("install", "-m600", "/dev/stdin", cluster.flags["password_file"], input=PASSWORD, text=True)
    member, idle, chatty = (cluster.start().connect(timeout=40), cluster.connect(timeout=40, begins=False), cluster.connect())
    started = time.monotonic()
    same([code(member.call("SET", A, "x" * 15 * KIB)), code(member.call("RPUSH", B, *range(8)))], ["NOAUTH"] * 2)
    assert is_cut_off(cluster.connect(), "SET", A, "x" * 17 * KIB)
    assert is_cut_off(cluster.connect(), "RPUSH", B, *range(9))
    same(member.call("AUTH", PASSWORD), "OK")
    with contextlib.suppress(ConnectionError):
        while time.monotonic() < started + 35:
            assert code(chatty.call("AUTH", "guess"))
            time.sleep(1)
    assert 29 < time.monotonic() - started < 35, "a stranger who keeps guessing does not get 30 s"
    with contextlib.suppress(ConnectionError):
        assert code(idle.read()) and idle.is_closed_by_peer()
    assert time.monotonic() - started < 35, "an idle stranger stayed"
    same([member.call("SET", A, "x" * 17 * KIB), member.call("RPUSH", B, *range(9))], ["OK", 9])


# The timeout is long, since the oldest commands of a client that reads nothing for that long are refused.
@rule(gateway_threads=1, op_timeout_ms=60_000)
def a_client_that_does_not_read_waits_and_loses_nothing(cluster):
    c, deaf, rounds = cluster.connect(), cluster.connect(), 200
    same(c.call("SET", A, "x" * MIB), "OK")
    deaf.send(*[("GET", A), ("INCR", B)] * rounds)
    time.sleep(1)
    # The kernel's buffers hold a few megabytes more.
    ran = int(c.call("GET", B))
    assert 15 <= ran <= 60, f"{ran} MiB of replies were unread"
    deaf.socket.setblocking(False)
    ping, taken, stuck = b"*2\r\n$4\r\nECHO\r\n$1000\r\n" + b"x" * 1000 + b"\r\n", 0, time.monotonic()
    while time.monotonic() < stuck + 1 and taken < 112 * MIB:
        with contextlib.suppress(BlockingIOError):
            taken, stuck = taken + deaf.socket.send((ping * 64)[taken % len(ping) :]), time.monotonic()
    assert 63 * MIB < taken < 112 * MIB, f"its socket took {taken} bytes"
    same(c.call("GET", B), str(ran))
    deaf.socket.settimeout(15)
    same([(len(deaf.read()), deaf.read()) for _ in range(rounds)], [(MIB, count) for count in range(1, rounds + 1)])
    same({deaf.read() for _ in range(taken // len(ping))}, {"x" * 1000})


@rule(gateway_threads=1)
def a_gateway_that_is_full_refuses_the_command_of_the_connection_that_holds_most(cluster):
    pids, c = cluster.pids(), cluster.connect()
    same(c.call("INCR", A), 1)
    # Each sends all of a command but its last line.
    hoarders = [(cluster.connect(), size * MIB) for size in [10, 60, *[20] * 10]]
    for hoarder, size in hoarders:
        hoarder.socket.sendall(b"*2\r\n$6\r\nEXISTS\r\n$%d\r\n" % size + b"x" * size)
    smallest, largest = hoarders[0][0], hoarders[1][0]
    same(code(largest.read()), "TRYAGAIN")
    for hoarder in [smallest, largest]:
        hoarder.socket.sendall(b"\r\n")
    same([largest.call("PING"), code(largest.call("INCR", A))], ["PONG", "HALTED"])
    same([smallest.read(), c.call("INCR", A), c.call("SESSION", "WAIT", 5000)], [0, 2, 2])
    expect_unharmed(cluster, pids)


@rule(gateway_threads=2)
def a_connection_too_many_is_refused_and_the_rest_are_served(cluster):
    cluster.stop()
    command = cluster.command()
    cluster.command = lambda: ["prlimit", "--nofile=400", *command]
    cluster.start()
    clients = [cluster.connect() for _ in range(300)]
    same([client.call("INCR", A) for client in clients], list(range(1, 301)))
    for extra in (cluster.connect(begins=False) for _ in range(200)):
        same((extra.read(), extra.is_closed_by_peer()), (Error("ERR max number of clients reached"), True))
    same([client.call("SESSION", "WAIT", 5000) for client in clients], [1] * 300)
    clients.pop().close()

    def is_admitted():
        with contextlib.suppress(ConnectionError):
            return cluster.connect().call("GET", A) == "300"

    until(is_admitted, 5, "the freed place")


@rule()
def the_gateways_own_commands_take_no_number_and_a_wide_one_takes_one_for_each_shard(cluster):
    c = cluster.connect()
    same([c.call("SET", A, 1), c.call("SET", A, 2, "IFEQ", 0), c.call("SET", A, 3, "IFEQ", 1)], ["OK", None, "OK"])
    for words in ["HELLO 2", "PING", "ECHO x", "TIME", "SELECT 0", "CLIENT ID", "COMMAND COUNT", "INFO", "CONFIG GET save",
                  "CLUSTER KEYSLOT x", "TIDEMARK SEEDS", "RESET"]:
        same((words, code(c.call(*words.split())), info(c)["issued"]), (words, None, 3))
    same([c.call("DBSIZE"), info(c)["issued"], c.call("KEYS", "*"), info(c)["issued"]], [1, 7, [A], 11])
    token = c.call("SESSION", "NEW")
    same([code(c.call("SESSION", "DO", token, *words.split())) for words in ("FLUSHALL", "DBSIZE", "SCAN 0")], ["ERR"] * 3)
    same(code(transact(c, [("FLUSHALL",)])[1]), "EXECABORT")
    # A transaction that was queued and never ended has no effect.
    quitter = cluster.connect()
    same([quitter.call("MULTI"), quitter.call("DEL", A), quitter.call("QUIT"), quitter.is_closed_by_peer()], ["OK", "QUEUED", "OK", True])
    same(c.call("GET", A), "3")
