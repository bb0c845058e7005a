"""After a rollback, Python's `run` refuses an action that loops over `smembers`, and leaves it half done. Gold is lost.

Promises: "Kept commands give their earlier replies ... The rest run anew", only an action that sends other commands
for the same replies is refused.
Trigger: an action debits a guild's bank, and pays each member that `action.smembers` gives. One rollback keeps its first payments
and takes the rest. The action reads no clock and draws nothing: the same reply from the cluster always gives it the same order.

The control sorts the members.
"""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import tidemark
from rig.case import CONTROL, finish, need, no_scene
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster

GUILDS, MEMBERS, SHARE = 30, 50, 10
cluster = Cluster("c", "--shards", 4, "--workers", 2, "--on-crash", "rollback", "--checkpoint-ms", 500)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
client, workers = tidemark.Client(f"redis://127.0.0.1:{PORT}"), cluster.pids("worker")
checkpoint = threading.Barrier(GUILDS, lambda: ask("MSET", *(word for n in range(40) for word in (f"k{n}", 1)), port=DURABLE), 30)
crash = threading.Barrier(GUILDS, lambda: [os.kill(pid, signal.SIGKILL) for pid in workers], 30)


def play(guild):
    session, attempts = client.session(), 0
    names, bank = [f"gold:{guild}-{member}" for member in range(MEMBERS)], f"bank:{guild}"
    session.sadd(f"guild:{guild}", *names)
    session.set(bank, MEMBERS * SHARE)
    assert list(session.smembers(f"guild:{guild}")) == list(session.smembers(f"guild:{guild}")) and session.wait_committed()

    def pay_out(action):
        nonlocal attempts
        attempts += 1
        members = action.smembers(f"guild:{guild}")
        action.debit(bank, SHARE * len(members))
        for paid, member in enumerate(sorted(members) if CONTROL else members):
            if attempts == 1 and paid in (40, 45):
                (checkpoint if paid == 40 else crash).wait()  # this only places the fault
            action.incrby(member, SHARE)

    try:
        session.run(pay_out)
        error = None
    except Exception as it:  # noqa: BLE001 (whatever it raises is the outcome)
        error = it
    return attempts, sum(int(it or 0) for it in ask("MGET", bank, *names, port=DURABLE)), error


outcomes = [(gold, error) for attempts, gold, error in ThreadPoolExecutor(GUILDS).map(play, range(GUILDS)) if attempts > 1]
if len(outcomes) < GUILDS / 2:
    no_scene("the rollback took too little")
short = [it for it in outcomes if it[0] != MEMBERS * SHARE]
line = f"{len(short)} of {len(outcomes)} actions that met the rollback were left half done"
finish(bool(short), line + (f"; in the first, {MEMBERS * SHARE} gold became {short[0][0]}, and run said: {short[0][1]}" if short else ""))
