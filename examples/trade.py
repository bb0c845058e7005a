"""Moves gold between two players, who may be on different shards.

    tidemark up
    python3 -m venv .venv && . .venv/bin/activate
    pip install ./clients/python
    python examples/trade.py redis://127.0.0.1:6379

A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
process dies half-way.
"""

import sys
import time
from collections.abc import Callable
from functools import partial

import tidemark


def trade(session: tidemark.Session, payer: str, payee: str, amount: int) -> bool:
    """Returns True once the trade is committed, or False if the payer cannot afford it."""
    source, target = f"gold:{{{payer}}}", f"gold:{{{payee}}}"
    # The debit of 0 refuses the trade if the payee's key is not a purse.
    chain = ("DEBIT", source, amount), ("DEBIT", target, 0), ("INCRBY", target, amount)
    attempt: Callable[[], object] = partial(session.chain, *chain)
    while True:
        try:
            attempt()
            return True
        except tidemark.InDoubtError as doubt:
            if doubt.is_final:
                raise
            attempt = session.resolve  # The outage is a long one. Ask until the outcome is known.
            time.sleep(0.1)
        except tidemark.CommandError as error:
            if error.code != "INSUFFICIENT":
                raise
            return False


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
