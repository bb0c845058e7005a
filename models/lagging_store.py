#!/usr/bin/env python3
"""A model of a store that lacks the newest commits. It searches every interleaving for a loss that nobody notices.

The rules that it checks:

1. A commit goes to the witnesses at once, though earlier ones are not yet announced. The store may be given the newest record at any time.
2. Otherwise, once a majority of the witnesses have the commit or a later one, the store is given a *note* of its number.
3. A commit is announced once a majority have it or a later one, and the store has such a one or its note.
4. A claim hears every witness, or a majority that have not restarted. It takes the newest record of theirs and the
   store's, and waits if that is older than the note.
5. A leader may *leave* the store at any moment, and then announces what a majority have. It goes back with a swap that gives
   the store the newest record.
6. A claim may leave the store unread, if it hears a majority that have not restarted.

The leader may die at any point. Then nothing more goes wrong, or the store is lost, or one disk goes back to a snapshot, or
both, or every disk does. No claim may lack an announced commit, and one that hears everybody must pass unless every
disk went back. The one exception is a limit in the contract: every disk goes back, while the leader had left the store.
A claim by rule 6 has no exception, however many disks go back. Terms, and which disks count, are left to named_disks.py.
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

COMMITS = 3
# Each flaw, and the breach that it must lead to.
FLAWS = {
    "the store only gets a record now and then": "an announced commit is missing",
    "the note goes with the next commit": "an announced commit is missing",
    "a commit is known once the one before is": "an announced commit is missing",
    "a claim ignores the note": "an announced commit is missing",
    "the note goes out beside the witnesses' record": "a claim waits for ever",
    "the leader goes back to a store that is behind": "an announced commit is missing",
    "a claim without the store hears one witness that has not restarted": "a claim without the store lacks a commit",
}


class State(NamedTuple):
    newest: int
    announced: int
    disks: tuple[int, ...]
    snapshot: tuple[int, ...]
    stored: int
    note: int
    has_left: bool = False


def steps(state: State, flaw: str) -> Iterator[State]:
    newest, announced, disks, _, stored, note, has_left = state
    witnessed = sorted(disks)[(len(disks) - 1) // 2]
    if newest < COMMITS:
        yield state._replace(newest=newest + 1, note=announced if flaw == "the note goes with the next commit" else note)
    for at in range(len(disks)):
        for offered in range(disks[at] + 1, newest + 1):
            yield state._replace(disks=(*disks[:at], offered, *disks[at + 1 :]))
    yield state._replace(snapshot=disks)
    yield state._replace(stored=newest, note=0)
    yield state._replace(stored=newest, note=0, has_left=False)
    yield state._replace(has_left=flaw != "the leader goes back to a store that is behind" or not has_left)
    noted = newest if flaw == "the note goes out beside the witnesses' record" else witnessed
    if noted > max(stored, note):
        yield state._replace(note=noted)
    may_skip = flaw in ("the store only gets a record now and then", "the note goes with the next commit")
    is_known = max(stored, note) > announced or (flaw == "a commit is known once the one before is" and max(stored, note) == announced)
    if witnessed > announced and (is_known or has_left or may_skip):
        yield state._replace(announced=announced + 1)


def judge(state: State, flaw: str) -> str:
    """What may go wrong if the leader dies now."""
    nodes = range(len(state.disks))
    majority = len(nodes) // 2 + 1
    fewest_sound = 1 if flaw == "a claim without the store hears one witness that has not restarted" else majority
    for kept in (it for count in range(fewest_sound, len(nodes) + 1) for it in combinations(nodes, count)):
        if max(state.disks[at] if at in kept else state.snapshot[at] for at in nodes) < state.announced:
            return "a claim without the store lacks a commit"
    for old in [(), *combinations(nodes, 1)] + [tuple(nodes)] * (not state.has_left):
        disks = [state.snapshot[at] if at in old else state.disks[at] for at in nodes]
        sound = [at for at in nodes if at not in old]
        for stored, note in [(state.stored, state.note)] + [(0, 0)] * bool(sound):
            for heard in [tuple(nodes), *combinations(sound, majority)]:
                draft = max(stored, *(disks[at] for at in heard))
                if draft >= note or flaw == "a claim ignores the note":
                    if draft < state.announced:
                        return "an announced commit is missing"
                elif sound:
                    return "a claim waits for ever"
    return ""


def search(size: int, flaw: str) -> tuple[int, str]:
    start = State(0, 0, (0,) * size, (0,) * size, 0, 0)
    seen, queue = {start}, [start]
    for state in queue:
        if breach := judge(state, flaw):
            return len(seen), breach
        fresh = set(steps(state, flaw)) - seen
        seen |= fresh
        queue += fresh
    assert any(state.announced == COMMITS for state in seen), "the commits never end"
    return len(seen), ""


def is_as_expected(size: int, flaw: str) -> bool:
    states, breach = search(size, flaw)
    is_right = breach == FLAWS.get(flaw, "")
    print(f"{'ok' if is_right else 'FAILED'}: {flaw or 'the design'}; {size} nodes; {states} states: {breach or 'holds'}")
    return is_right


if __name__ == "__main__":
    results = [is_as_expected(3, flaw) for flaw in ["", *FLAWS]] + [is_as_expected(4, "")]
    sys.exit(not all(results))
