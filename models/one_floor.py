#!/usr/bin/env python3
"""One step of one chain, on a shard that forgets the chain's home and keeps only a version.

Attempts and floors may be delayed, repeated or lost. The home may get a new owner, the shard may be loaded again, and
the cluster may roll back. The step must never be applied twice. No clock is used, and holds are left out.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

LAST_VERSION = 4


class Shard(NamedTuple):
    applied: int = 0
    # It has the step's receipt, then the home's floor, and at last neither.
    keeps: str = "nothing"
    forgotten: int = 0


class State(NamedTuple):
    open: int = 1
    committed: int = 0
    closed_in: int = 0
    attempts: frozenset[int] = frozenset()
    # The home's committed version when it gave its floor.
    closed_by: int = 0
    live: Shard = Shard()
    saved: Shard = Shard()


def of_home(s: State, flaw: str) -> Iterator[State]:
    if s.open < LAST_VERSION:
        yield s._replace(open=s.open + 1)
    if s.committed + 1 < s.open and (s.committed + 1 != s.closed_in or s.saved.applied):
        yield s._replace(committed=s.committed + 1)
    if not s.closed_in:
        yield s._replace(attempts=s.attempts | {s.open - 1 if flaw == "a step carries the last sealed version" else s.committed})
        if s.live.applied:
            yield s._replace(closed_in=s.open)
    # An empty version is in no log, so a new owner may use its number again.
    yield s._replace(open=max(s.committed, s.closed_in) + 1)


def of_shard(s: State, flaw: str) -> Iterator[State]:
    yield s._replace(saved=s.live)
    if s.live.keeps == "nothing" and any(it >= s.live.forgotten for it in s.attempts):
        yield s._replace(live=s.live._replace(applied=s.live.applied + 1, keeps="receipt"))
    if s.live.keeps == "receipt" and 0 < s.closed_in <= s.committed:
        yield s._replace(live=s.live._replace(keeps="floor"), closed_by=s.committed)
    if s.live.keeps == "floor":
        forgotten = s.closed_by - (flaw == "it forgets by an earlier version")
        yield s._replace(live=s.live._replace(keeps="nothing", forgotten=max(forgotten, s.live.forgotten)))
    if s.live == s.saved and flaw == "the version is not logged":
        yield s._replace(live=s.live._replace(forgotten=0))


def rolled_back(s: State) -> State:
    closed_in = s.closed_in if s.closed_in <= s.committed else 0
    return State(s.committed + 1, s.committed, closed_in, closed_by=s.committed, live=s.saved, saved=s.saved)


def runs_twice(flaw: str) -> bool:
    seen, unvisited = {State()}, [State()]
    while unvisited:
        state = unvisited.pop()
        if state.live.applied > 1:
            return True
        fresh = {*of_home(state, flaw), *of_shard(state, flaw), rolled_back(state)} - seen
        seen |= fresh
        unvisited += fresh
    return False


if __name__ == "__main__":
    flaws = ["", "a step carries the last sealed version", "it forgets by an earlier version", "the version is not logged"]
    surprises = [flaw or "the rule" for flaw in flaws if runs_twice(flaw) != bool(flaw)]
    sys.exit(f"these did not end as expected: {surprises}" if surprises else 0)
