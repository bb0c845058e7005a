#!/usr/bin/env python3
"""A model of a takeover from a leader that may still run. It searches every interleaving for a fence inside a lease.

The rules that it checks:

1. A lease runs from when the worker asked for it. It is granted once most witnesses have confirmed the leader's term, in
   a round that began after the request had arrived.
2. A witness that has promised the next term confirms nothing more. With its promise it says when it was last asked.
3. Once most witnesses have promised, the successor fences one lease after the latest of those times.

The successor may claim at any moment, and there is no store. So neither how soon a standby takes over, nor whether the
store has its claim, bears on the fence. Every message may take any time. Clocks that drift, restarts and changes of
witnesses are left to the simulator.
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

LEASE, HORIZON, NEVER = 2, 4, -99
FLAWS = [
    "one promise is enough",
    "one confirmation is enough",
    "a witness confirms after its promise",
    "an earlier round counts",
    "the fence goes by the earliest time",
]


class Witness(NamedTuple):
    asked_at: int = NEVER
    has_confirmed: bool = False
    # The time that it gave with its promise.
    told: int | None = None


class State(NamedTuple):
    now: int
    # When the worker sent the request that the leader's present round is for.
    requested_at: int
    lease_until: int
    witnesses: tuple[Witness, ...]


def steps(state: State, flaw: str) -> Iterator[State]:
    now, requested_at, lease_until, witnesses = state
    if now < HORIZON:
        yield state._replace(now=now + 1)
    unconfirmed = tuple(it._replace(has_confirmed=False) for it in witnesses)
    for sent in range(max(requested_at + 1, 0), now + 1):
        yield state._replace(requested_at=sent, witnesses=witnesses if flaw == "an earlier round counts" else unconfirmed)
    for at, witness in enumerate(witnesses):
        confirms = witness.told is None or flaw == "a witness confirms after its promise"
        changes = [witness._replace(asked_at=now, has_confirmed=witness.has_confirmed or confirms)] * (requested_at != NEVER)
        changes += [witness._replace(told=witness.asked_at)] * (witness.told is None)
        for changed in changes:
            yield state._replace(witnesses=tuple(sorted((*witnesses[:at], changed, *witnesses[at + 1 :]), key=repr)))
    needed = 1 if flaw == "one confirmation is enough" else len(witnesses) // 2 + 1
    if sum(it.has_confirmed for it in witnesses) >= needed:
        yield state._replace(lease_until=max(lease_until, requested_at + LEASE))


def fences(state: State, flaw: str) -> Iterator[int]:
    """When the successor may fence, by each majority whose promises it could have heard."""
    told = [it.told for it in state.witnesses if it.told is not None]
    for heard in combinations(told, 1 if flaw == "one promise is enough" else len(state.witnesses) // 2 + 1):
        yield (min if flaw == "the fence goes by the earliest time" else max)(heard) + LEASE


def search(size: int, flaw: str) -> tuple[int, bool]:
    start = State(0, NEVER, NEVER, (Witness(),) * size)
    seen, queue = {start}, [start]
    for state in queue:
        if any(max(fence, state.now) < state.lease_until for fence in fences(state, flaw)):
            return len(seen), True
        fresh = set(steps(state, flaw)) - seen
        seen |= fresh
        queue += fresh
    assert any(state.lease_until > state.now and any(fences(state, flaw)) for state in seen), "no claim meets a lease"
    return len(seen), False


def is_as_expected(size: int, flaw: str) -> bool:
    states, is_breached = search(size, flaw)
    is_right = is_breached == bool(flaw)
    outcome = "a fence inside a lease" if is_breached else "holds"
    print(f"{'ok' if is_right else 'FAILED'}: {flaw or 'the design'}; {size} witnesses; {states} states: {outcome}")
    return is_right


if __name__ == "__main__":
    results = [is_as_expected(3, flaw) for flaw in ["", *FLAWS]] + [is_as_expected(2, "")]
    sys.exit(not all(results))
