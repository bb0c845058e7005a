#!/usr/bin/env python3
"""An exhaustive check that one cluster serves: a source, its index, a promotion, and a switchover with its undo.

 1. The leader adds a cut, with all that is confirmed, at the number after the last that it knows, if that is free.
 2. A cluster that starts is closed until it has read the index's end. A mark there closes it for good.
    If a switchover or an undo has it closed, it stays so, under a name that is neither's.
 3. A rewind puts back an earlier record, and keeps any closing that the later one has.
 4. A switchover closes the source, waits for a cut, chooses its mark's number, and only then asks whether
    its closing still stands. An undo closes it under its own name, sees that number taken, and reopens it.
 5. The store takes a write only if its number is free.

`promote` is run only while the source is down. Nothing may be confirmed once there is a mark, and a
switchover's mark must follow a cut that has all that was confirmed. Each rule is also left out, which must show.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

MARK = -1  # Any other entry is a cut, and counts the writes that it has.
MAX_WRITES, MAX_ENTRIES = 2, 5
RULES = ("wait at a start", "disown at a start", "keep the closing", "choose the number first", "fence", "conditional writes")


class State(NamedTuple):
    entries: tuple[int, ...] = (0,)
    confirmed: int = 0
    is_up: bool = True
    closed_by: str = ""
    known: int = 1  # How many entries the leader knows of.
    switchover: str = "close"  # Its next step.
    number: int = 0  # For its mark.
    undo: str = "close"
    wrong: str = ""


def put(state: State, number: int, entry: int, without: str) -> State | None:
    if number == len(state.entries):
        return state._replace(entries=(*state.entries, entry))
    overwritten = (*state.entries[:number], entry, *state.entries[number + 1 :])
    return state._replace(entries=overwritten) if without == "conditional writes" else None


def source(state: State, without: str) -> Iterator[State]:
    has_mark = MARK in state.entries
    if not state.is_up:
        waits = "" if without == "wait at a start" else "start"
        is_disowned = state.closed_by in ("switchover", "undo") and without != "disown at a start"
        yield state._replace(is_up=True, closed_by="nobody" if is_disowned else state.closed_by or waits)
        if without == "keep the closing":
            yield state._replace(closed_by="")
        if not has_mark:
            yield state._replace(entries=(*state.entries, MARK))
        return
    yield state._replace(is_up=False)
    opened = "" if state.closed_by == "start" else state.closed_by
    yield state._replace(known=len(state.entries), closed_by="good" if has_mark else opened)
    if not state.closed_by and state.confirmed < MAX_WRITES:
        yield state._replace(confirmed=state.confirmed + 1, wrong="confirmed beside the standby" if has_mark else "")
    if state.closed_by != "good" and len(state.entries) < MAX_ENTRIES and (after := put(state, state.known, state.confirmed, without)):
        is_lost = has_mark and MARK not in after.entries
        yield after._replace(known=state.known + 1, wrong="wrote over the mark" if is_lost else "")


def switchover(state: State, without: str) -> Iterator[State]:
    step, is_late = state.switchover, without == "choose the number first"
    if step == "close" and state.is_up and not state.closed_by:
        yield state._replace(closed_by="switchover", switchover="wait")
    elif step == "wait" and state.entries[-1] == state.confirmed:
        yield state._replace(switchover="choose")
    elif step == "choose" and MARK not in state.entries:
        yield state._replace(switchover="ask", number=len(state.entries))
    elif step == "ask" and state.is_up and state.closed_by == "switchover":
        yield state._replace(switchover="mark")
    elif step == "mark":
        after = put(state, len(state.entries) if is_late else state.number, MARK, without)
        is_short = after is not None and MARK not in state.entries and state.entries[-1] != state.confirmed
        yield after._replace(switchover="", wrong="lost a write" if is_short else "") if after else state._replace(switchover="choose")


def undo(state: State, without: str) -> Iterator[State]:
    if state.undo == "close" and state.is_up and state.closed_by in ("switchover", "nobody"):
        yield state._replace(closed_by="undo", undo="fence")
    elif state.undo == "fence" and MARK not in state.entries:
        yield state._replace(entries=state.entries + state.entries[-1:] * (without != "fence"), undo="open")
    elif state.undo == "open" and state.is_up and state.closed_by == "undo":
        yield state._replace(closed_by="", undo="")


def check(without: str) -> tuple[int, str]:
    """How many states it saw, and what went wrong."""
    seen, unvisited = {State()}, [State()]
    while unvisited:
        state = unvisited.pop()
        if state.wrong:
            return len(seen), state.wrong
        new = {after for actor in (source, switchover, undo) for after in actor(state, without)} - seen
        seen |= new
        unvisited.extend(new)
    return len(seen), ""


def main() -> int:
    results = {without: check(without) for without in ("", *RULES)}
    for without, (states, wrong) in results.items():
        print(f"without {without or 'nothing'}: {states} states, {wrong or 'sound'}")
    return int(any(bool(wrong) != bool(without) for without, (_, wrong) in results.items()))


if __name__ == "__main__":
    sys.exit(main())
