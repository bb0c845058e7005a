"""A chain that has closed stops guarding a debited counter's range, though a rollback can still have that debit paid back.

Promise: "any write that could make a step or a pay-back fail waits for it", also through a rollback, and a chain "stands in
part only if an operator gives up or restores one of its shards" (the contract, Chains; P73, P74, P269).

Trigger: a chain debits a bank that holds nearly 2^63, and then a coupon. Once it has closed, but before that is committed,
another client pays into the bank and the coupon's worker dies. The coupon has expired when the chain is driven again.

With --control the bank holds a million.
"""

import signal
import time

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import call, fast, is_refused, settled
from rig.cluster import Fleet
from rig.processes import signal_all
from rig.slots import tags

BANK = 10**6 if CONTROL else 2**63 - 1
SLOW = {"op_timeout_ms": 60000, "max_loss_ms": 60000, "lease_ms": 10000, "on_crash": "rollback", "checkpoint_ms": 200, "min_checkpoint_ms": 200}


def trade(name):
    """Gives the reply, Ann's gold and how far the bank has moved, or None if the last debit reached a disk."""
    fleet = Fleet(name, 3, SLOW, shards=3, copies=1).start()
    need(fleet.healthy(60), "the cluster did not start")
    home, market, far = (tags(3)[fleet.shards_on(node)[0]] for node in range(3))
    ann, bank, coupon, sword, replies = home + "gold", market + "bank", far + "coupon", home + "swords", []
    market_worker, far_worker, rival = fleet.pids(1, "worker"), fleet.pids(2, "worker"), fast(0)
    call(0, "MSET", ann, 100, bank, BANK, coupon, 1)
    fleet.client(0).chain(*(("DEBIT", key, 0) for key in (ann, bank, coupon)))  # Opens the workers' links.
    steps = ("DEBIT", ann, 30), ("DEBIT", bank, 70), ("DEBIT", coupon, 1), ("INCR", sword)
    expires_at = time.time() + 4
    call(0, "PEXPIREAT", coupon, int(expires_at * 1000))

    # The pauses put the checks, the first two debits and the last in different versions.
    signal_all(market_worker, signal.SIGSTOP)
    player = in_background(lambda: replies.append(fleet.client(0, timeout=90).chain(*steps)))
    time.sleep(0.4)
    signal_all(far_worker, signal.SIGSTOP)
    signal_all(market_worker, signal.SIGCONT)
    time.sleep(1)
    caught = [rival("GET", key) for key in (ann, bank, sword)]
    need(caught == [b"70", b"%d" % (BANK - 70), None], f"the chain was not caught part way: {caught}, {replies}")
    signal_all(far_worker, signal.SIGCONT)
    need(until(lambda: rival("GET", sword), 5, 0), "the chain did not go on")
    payment = in_background(lambda: say("the rival's INCRBY gives", fast(1)("INCRBY", bank, 50)))
    payment.join(0.05)
    signal_all(far_worker, signal.SIGSTOP)
    time.sleep(max(0, expires_at + 0.1 - time.time()))
    signal_all(far_worker, signal.SIGKILL)
    player.join()
    payment.join()
    gold, left, swords = (settled(0, "GET", key) for key in (ann, bank, sword))
    say("the reply:", replies[0])
    fleet.kill()
    return None if swords else (replies[0], gold, int(left) - BANK)


outcome = next(filter(None, (trade(f"fleet-{attempt}") for attempt in range(8))), None)
need(outcome, "every rollback kept the last debit")
reply, gold, moved = outcome
finish(not is_refused(reply), f"the chain failed, Ann has {gold!r} of 100, and a payment of 50 has moved the bank by {moved}")
