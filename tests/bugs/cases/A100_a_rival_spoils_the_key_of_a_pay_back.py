"""P73, P74: a chain is whole or absent, so a debit is paid back if a later one fails.

Trigger: a chain of two debits passes its check, and a rival then spends what the second needs. Between the first debit and its
pay-back, another client runs INCRBYFLOAT on the payer's key, on which the pay-back would fail. Paused workers set that order.

--control has the other client run INCRBY.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import DURABLE, FAST, Client, chain_of
from rig.cluster import Cluster, start
from rig.processes import thread_states
from rig.slots import tags

PATIENT = ("--on-crash", "rollback", "--lease-ms", 30000, "--max-loss-ms", 60000, "--op-timeout-ms", 60000)
GIFT = ("INCRBY", 1) if CONTROL else ("INCRBYFLOAT", 0.5)


def pause(worker: int) -> None:
    os.kill(worker, signal.SIGSTOP)
    need(until(lambda: thread_states([worker]) == {"T"}, 10, 0.005), "a worker did not pause")


cluster = start(Cluster("a", "--shards", 3, "--workers", 3, *PATIENT))
ann, bob, swords = (tag + name for tag, name in zip(tags(3), ("ann", "bob", "swords")))
of_bob, of_swords = cluster.worker_of(1), cluster.worker_of(2)
client, rival, other = Client(DURABLE), Client(FAST), Client(FAST)
commands = [chain_of(("DEBIT", ann, 30), ("DEBIT", swords, 1), ("INCRBY", bob, 30))]


def stops_after_its_first_debit() -> bool:
    """It does not if its check comes after the rival, and refuses it whole."""
    need(client.many([("SET", ann, 100), ("SET", bob, 0), ("SET", swords, 1)]) == ["OK"] * 3, "the keys were not set")
    pause(of_bob)
    client.send(*commands)
    time.sleep(0.25)
    need(rival("DEBIT", swords, 1) == 0, "the rival did not get the sword")
    pause(of_swords)
    os.kill(of_bob, signal.SIGCONT)
    if until(lambda: other("GET", ann) == b"70", 1, 0.005):
        return True
    os.kill(of_swords, signal.SIGCONT)
    say([client.read() for _ in commands][-1])
    return False


need(until(stops_after_its_first_debit, 30), "the first debit did not run")
other.send((GIFT[0], ann, GIFT[1]))
time.sleep(0.5)
os.kill(of_swords, signal.SIGCONT)

reply, gift = [client.read() for _ in commands][-1], other.read()
purses = [float(client("GET", key)) for key in (ann, bob)]
finish(
    purses != [100 + GIFT[1], 0] or not str(reply).startswith("INSUFFICIENT"),
    f"the chain gave {reply!r} and the other client got {gift!r}; the payer and the payee have {purses}",
)
