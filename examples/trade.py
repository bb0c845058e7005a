"""Moves gold between two players, who may be on different shards.

    tidemark up
    python3 -m venv .venv && . .venv/bin/activate
    pip install ./clients/python
    python examples/trade.py redis://127.0.0.1:6379

A session loses only its newest operations, so a credit can never outlive its debit. What is left to
handle is a debit with no credit: a rollback took the credit, or the payee's shard would not run it.
From the debit on, the gold is in `trade`'s hands. It does not return or give up until the
gold is in one purse or the other.
"""

import _thread
import sys
import time
from collections.abc import Callable
from itertools import cycle
from queue import SimpleQueue
from typing import Any

import redis

import tidemark

# After any of these, the command has changed nothing.
NO_EFFECT = (tidemark.CommandError, tidemark.UnavailableError, redis.ResponseError)
PAUSE_S = 0.1


def trade(session: tidemark.Session, payer: str, payee: str, amount: int) -> bool:
    """Returns True once the trade is committed, or False if the payer cannot afford it.

    If the payee cannot take the gold, the payer gets it back, and the reason is raised. A
    rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
    The gold can end in neither purse only if the session expires, by default a day into an outage.
    """
    return whole_or_not_at_all(lambda: move_gold(session, payer, payee, amount))


def whole_or_not_at_all(work: Callable[[], Any]) -> Any:
    """A signal's handler, as for Ctrl-C or a task's time limit, raises in the main thread only. So
    the work runs in another, and such an exception goes on from here once the work has ended, or
    has been called off before it began.

    `threading.Thread` and the executors are written in Python, and an interrupt can leave them
    half-way, with a thread that nothing waits for. Each step below is one built-in call.
    """
    working, outcomes, is_called_off = _thread.allocate_lock(), SimpleQueue(), False

    def run_unless_called_off() -> None:
        with working:
            try:
                outcomes.put((None if is_called_off else work(), None))
            except BaseException as error:
                outcomes.put((None, error))

    try:
        _thread.start_new_thread(run_unless_called_off, ())
        result, error = outcomes.get()
    finally:
        interrupt = None
        while not is_called_off:
            try:
                with working:
                    is_called_off = True
            except BaseException as later:
                interrupt = later
        if interrupt is not None:
            raise interrupt
    if error is not None:
        raise error
    return result


def move_gold(session: tidemark.Session, payer: str, payee: str, amount: int) -> bool:
    start = session.issued
    debit = None  # The number of the debit, while it stands.
    while True:
        try:
            try:
                if debit is None:
                    run(session, "DEBIT", f"gold:{{{payer}}}", amount)
                    debit = session.issued
            except tidemark.CommandError as error:
                session.wait_committed()  # The balance that it saw could still be undone.
                if error.code != "INSUFFICIENT":
                    raise
                return False
            refusal = credit(session, payer, payee, amount)
            session.wait_committed()
            if refusal is not None:
                raise refusal
            return True
        except tidemark.RollbackError as rollback:
            if rollback.kept < start:
                raise
            print("a rollback lost", [lost.command for lost in rollback.lost])
            insist(session.acknowledge)
            if debit is not None and debit > rollback.kept:
                debit = None  # Both halves are gone, so start again.
            # Otherwise the payer has paid for good, and only the credit is owed.


def credit(session: tidemark.Session, payer: str, payee: str, amount: int) -> Exception | None:
    """Offers the gold to each in turn until one takes it. Returns why, if that is not the payee."""
    refusal = None
    for player in cycle((payee, payer)):
        try:
            run(session, "INCRBY", f"gold:{{{player}}}", amount)
            break
        except NO_EFFECT as error:
            refusal = error if player == payee else refusal
            time.sleep(PAUSE_S)
    return None if player == payee else refusal


def run(session: tidemark.Session, *command: Any) -> Any:
    """Like `execute`, but waits as long as it takes to learn whether the command ran."""
    try:
        return session.execute(*command)
    except tidemark.InDoubtError:
        return insist(session.resolve)


def insist(call: Callable[[], Any]) -> Any:
    while True:
        try:
            return call()
        except (tidemark.InDoubtError, tidemark.UnavailableError):
            time.sleep(PAUSE_S)


def main(urls: list[str]) -> None:
    with tidemark.Client(*urls) as client:
        session = client.session()
        session.execute("SET", "gold:{ann}", 100)
        session.execute("SET", "gold:{bob}", 0)
        session.wait_committed()
        for amount in (70, 70):
            is_paid = trade(session, "ann", "bob", amount)
            print(f"ann {'paid' if is_paid else 'cannot pay'} bob {amount}")


if __name__ == "__main__":
    main(sys.argv[1:] or ["redis://127.0.0.1:6379"])
