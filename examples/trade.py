"""Moves gold between two players, who may be on different shards.

    tidemark up
    python3 -m venv .venv && . .venv/bin/activate
    pip install ./clients/python
    python examples/trade.py redis://127.0.0.1:6379

A session loses only its newest operations, so a credit can never outlive its debit. The one case
to handle is the other: the debit survived and the credit did not.
"""

import sys

import tidemark


def trade(session: tidemark.Session, payer: str, payee: str, amount: int) -> bool:
    """Returns True once the trade is committed, or False if the payer cannot afford it."""
    debit = None  # The number of the debit, while it stands.
    while True:
        try:
            if debit is None:
                session.execute("DEBIT", f"gold:{{{payer}}}", amount)
                debit = session.issued
            session.execute("INCRBY", f"gold:{{{payee}}}", amount)
            session.wait_committed()
            return True
        except tidemark.CommandError as error:
            if error.code != "INSUFFICIENT":
                raise
            return False
        except tidemark.RollbackError as rollback:
            print("a rollback lost", [lost.command for lost in rollback.lost])
            session.acknowledge()
            if debit is not None and debit > rollback.kept:
                debit = None  # Both halves are gone, so start again.
            # Otherwise the payer has paid for good, and only the credit is owed.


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
