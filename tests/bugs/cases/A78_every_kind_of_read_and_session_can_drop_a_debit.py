"""P2, P3, P8: no later operation of a session survives without the earlier ones, and all that those saw.

This is the hole of A78_one_lost_machine_keeps_a_credit_without_its_debit.py, tried with each kind of session, and with each kind of
operation that changes no data. Each trade is a debit on shard X, that operation on shard B, and a credit on shard C. Large writes give X
a new stream, B's worker is paused for about 0.3 s, and all three machines are killed once the credit has committed before the debit. If
that is not seen in a few trades, the kind counts as sound.

An option such as --watch runs only that kind. --control leaves out the operation on B.
"""

import ctypes
import os
import shutil
import signal
import time

from rig.case import CONTROL, TMP, finish, in_background, no_scene, say, sys, until
from rig.client import DURABLE, PORT, Client, Err, PromptClient, address, committed_value, next_token
from rig.cluster import Fleet, settle
from rig.network import link_speed
from rig.processes import signal_all
from rig.programs import C_LIBRARY
from rig.slots import tag_for

SHARDS, TRADES = 6, 10
X, B, C = 2, 1, 0  # nodes. Node n's two workers have shards 2n and 2n + 1.
x, b, c = (tag_for(2 * node, SHARDS) for node in (X, B, C))
ann, price, bob, elsewhere, GOLD = x + "ann", b + "price", c + "bob", tag_for(1, SHARDS), 1_000_000
DEBIT, READ, CREDIT = ("DEBIT", ann, 30), ("GET", price), ("INCRBY", bob, 30)
COPIES = [f"{x}copy{n}" for n in range(30)]


def steps(middle=READ, first=DEBIT, last=CREDIT):
    return [first, last] if CONTROL else [first, middle, last]


def with_token(commands, nodes=(B, B, B)):
    connections = [PromptClient(node) for node in nodes]
    token = connections[0]("SESSION", "NEW")
    for connection, command in zip(connections, commands):
        token = next_token(connection("SESSION", "DO", token, *command))


def on_a_connection(commands, begins=True):
    replies = Client(PORT, address(B), begins=begins).many(commands)
    if any(isinstance(reply, Err) for reply in replies):
        say("the pipeline got", [str(reply)[:8] for reply in replies])


def natively(commands, hands_over=False):
    """Through the C library. If it `hands_over`, a token takes the session to a gateway after the debit."""

    class Bytes(ctypes.Structure):
        _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]

    library, client, session = ctypes.CDLL(C_LIBRARY), ctypes.c_uint64(), ctypes.c_uint64()
    options = (ctypes.c_char_p * 4)(None, SECRET.encode())  # so that it shares the gateways' tokens
    if library.tidemark_connect(f"{address(B)}:{PORT}".encode(), options, ctypes.byref(client)) or library.tidemark_session_new(
        client, ctypes.byref(session)
    ):
        no_scene("no native session")
    for command in commands[:1] if hands_over else commands:
        words = [str(word).encode() for word in command]
        library.tidemark_execute(
            session,
            (Bytes * len(words))(*[(word, len(word)) for word in words]),
            ctypes.c_size_t(len(words)),
            ctypes.byref(ctypes.c_void_p()),
        )
    if hands_over:
        library.tidemark_token(session, ctypes.byref(text := ctypes.c_char_p()))
        gateway, token = PromptClient(B), text.value
        for command in commands[1:]:
            token = next_token(gateway("SESSION", "DO", token, *command))
    library.tidemark_client_free(client)


def after_anothers_debit():
    PromptClient(X)(*DEBIT)
    with_token(steps(first=("GET", ann)))


KINDS = {
    "get": lambda: with_token(steps()),
    "read_that_fails": lambda: with_token(steps(("LLEN", price))),
    "read_only_script": lambda: with_token(steps(("EVAL_RO", "return 1", 1, price))),
    "transaction_of_reads": lambda: with_token(steps(("TRANSACTION", 2, *READ, 2, "TTL", price))),
    "blocking_read": lambda: with_token(steps(("XREAD", "BLOCK", 2000, "STREAMS", b + "news", 0))),
    "seen_debit": after_anothers_debit,
    "credit_by_chain": lambda: with_token(steps(last=("CHAIN", 3, *CREDIT))),
    "token_changes_gateway": lambda: with_token(steps(), (X, B, C)),
    "connection": lambda: on_a_connection(steps()),
    "watch": lambda: on_a_connection(steps(("WATCH", price))),
    "stock_pipeline": lambda: on_a_connection(steps(), begins=False),
    "native": lambda: natively(steps()),
    "native_to_token": lambda: natively(steps(), hands_over=True),
    "write_that_fails": lambda: with_token(steps(("DEBIT", price, 1000))),
    "write_of_nothing": lambda: with_token(steps(("SETNX", price, 1))),
    "refused_chain": lambda: with_token(steps(("CHAIN", 3, "DEBIT", price, 1000))),
}
SECRET = os.urandom(24).hex()
with open(os.open(TMP + "/secret", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
    file.write(SECRET)


def is_mirrored_at_once(connection):
    """Whether a session can go on from a read on B without waiting. If so, B's open version has a part that its mirror has acknowledged."""
    token, start = connection("SESSION", "NEW"), time.time()
    for command in (READ, ("GET", elsewhere)):
        token = next_token(connection("SESSION", "DO", token, *command))
    return time.time() - start < 0.002


def makes_gold(kind):
    fleet = Fleet(kind, 3, shards=SHARDS, workers=2, copies=2, peer_secret_file=TMP + "/secret").start()
    settle(fleet)
    if [(it["node"], it["worker"]) for it in fleet.status()["shards"]] != [divmod(n, 2) for n in range(SHARDS)]:
        no_scene("the layout is not the expected one")
    doomed, paused = fleet.processes(X, B, C), fleet.pids(B, "worker-0")
    uploader, other, anns, bobs = PromptClient(X), PromptClient(C), PromptClient(C, DURABLE), PromptClient(C, DURABLE)
    uploader.many([("SET", x + "large", os.urandom(8 << 20)), ("SET", x + "medium", os.urandom(256 << 10))])
    bobs.many([("SET", ann, GOLD), ("SET", price, 30), ("SET", bob, 0), ("XADD", b + "news", "*", "a", 1)])
    is_ahead = False
    for count in range(1, TRADES + 1):
        uploader("DEL", x + "copy", *COPIES)
        uploader.commit_shard(x + "copy")
        time.sleep(0.2)
        uploader("COPY", x + "large", x + "copy")
        for key in COPIES:
            uploader("COPY", x + "medium", key)
        player = in_background(KINDS[kind])
        until(lambda: int(uploader("GET", ann)) == GOLD - 30 * count, 5, 0.001)
        follower = next_token(other("SESSION", "DO", other("SESSION", "NEW"), "GET", ann))
        until(lambda: is_mirrored_at_once(other), 0.2, 0)
        signal_all(paused, signal.SIGSTOP)
        other("SESSION", "DO", follower, "GET", elsewhere)  # answered once X's new stream is recorded
        time.sleep(0.002)
        signal_all(paused, signal.SIGCONT)
        anns.begin("GET", ann)  # answered once the debit is committed
        if CONTROL:
            is_ahead = until(lambda: int(other("GET", bob)) == 30 * count, 5, 0.001) and not anns.has_reply(0.02)
        else:
            is_ahead = until(lambda: int(bobs("GET", bob)) == 30 * count, 5, 0.001) and not anns.has_reply(0.005)
        if is_ahead:
            break
        anns.read()
        player.join(10)
    if is_ahead:
        signal_all(doomed, signal.SIGSTOP)
        fleet.kill()
        fleet.start()
        until(lambda: fleet.status()["worldline"] > 1, 20)
        player.join(10)
    made = committed_value(C, ann) + committed_value(C, bob) - GOLD
    say(f"{kind}: {made:+} gold after {count} trades" + " and a kill" * is_ahead)
    fleet.kill()
    shutil.rmtree(fleet.dir)
    return made > 0


link_speed([X, B, C], 1000)
kinds = [kind for kind in KINDS if f"--{kind}" in sys.argv] or list(KINDS)
broken = list(filter(makes_gold, kinds))
finish(bool(broken), f"a credit survived its debit with: {', '.join(broken)}" if broken else f"no gold was made with {len(kinds)} kinds")
