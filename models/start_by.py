#!/usr/bin/env python3
"""An exhaustive check of one write whose client may hang up, through a gateway that may pause between any two steps.

 1. The gateway reads its clock, and then finds the socket open. So the client was there at that reading.
 2. An attempt may start until MARGIN after the latest such reading. A client that is still there so gets new attempts.
 3. The attempt says so by the worker's clock: a reading of that, plus the time since the reading arrived.
 4. The worker looks for a receipt first. If there is none and the attempt is late, it refuses that attempt alone.
 5. The gateway says "not run" only if no attempt is unanswered, or the worker has recorded a cancellation.

Attempts and readings may be delayed for any time, or lost. What must hold:

  in time   the write does not start more than MARGIN after its client hung up
  once      it does not run twice
  true      it never runs if it was called not run, and is never refused once it has run

The last two must hold even if the worker's clock is set back. Left out: other writes, rollbacks, moves, and slow ways.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

END, MARGIN, ATTEMPTS = 3, 1, 2
CANCELLED = -9
WILD_CLOCK = "the worker's clock may be set back"
FLAWS = (
    "only the gateway checks",
    "the clock is read after the socket",
    "a reading is dated by when it was asked for",
    "lateness is judged before the receipt",
    "one refusal settles a doubt",
    "a cancellation leaves no receipt",
    "a limit: the network delays the hang-up",
)


class State(NamedTuple):
    now: int = 0
    left_at: int | None = None
    shows_hang_up: bool = False
    clock: int = 0
    was_open: bool = False
    seen: int | None = None
    # The worker's clock less the true time, a reading of it on its way, and what the gateway takes that lead to be.
    lead: int = 2
    reading: int | None = None
    estimate: int | None = None
    decided: int | None = None
    # The last moment of each attempt that is on its way, and how many have been sent.
    attempts: frozenset[int] = frozenset()
    sent: int = 0
    unanswered: int = 0
    receipt: str = ""
    runs: int = 0
    is_called_not_run: bool = False
    fault: str = ""


def surroundings(s: State, variant: str) -> Iterator[State]:
    if s.now < END:
        yield s._replace(now=s.now + 1)
    if s.left_at is None:
        yield s._replace(left_at=s.now, shows_hang_up=not variant.startswith("a limit"))
    else:
        yield s._replace(shows_hang_up=True)
    if variant in (WILD_CLOCK, "one refusal settles a doubt", "a cancellation leaves no receipt"):
        yield s._replace(lead=0)


def gateway(s: State, variant: str) -> Iterator[State]:
    if variant == "the clock is read after the socket":
        yield s._replace(was_open=not s.shows_hang_up)
        if s.was_open:
            yield s._replace(seen=s.now, was_open=False)
    else:
        yield s._replace(clock=s.now)
        if not s.shows_hang_up:
            yield s._replace(seen=s.clock)
    if s.estimate is None and s.reading is None:
        yield s._replace(reading=s.now + s.lead)
    if s.reading is not None:
        dated = 0 if variant == "a reading is dated by when it was asked for" else s.now
        yield s._replace(reading=None, estimate=s.reading - dated)
    if s.sent == ATTEMPTS or s.is_called_not_run:
        return
    if s.seen is not None and s.estimate is not None and s.now <= s.seen + MARGIN:
        yield s._replace(decided=99 if variant == "only the gateway checks" else s.seen + MARGIN + s.estimate)
    for last_moment in {s.decided, CANCELLED if s.unanswered else None} - s.attempts:
        if last_moment is not None:
            yield s._replace(decided=None, attempts=s.attempts | {last_moment}, sent=s.sent + 1, unanswered=s.unanswered + 1)


def worker(s: State, last_moment: int, variant: str) -> Iterator[State]:
    s = s._replace(attempts=s.attempts - {last_moment})
    yield s
    is_late = last_moment < s.now + s.lead
    if s.receipt and not (is_late and variant == "lateness is judged before the receipt"):
        return
    if last_moment == CANCELLED:
        yield s._replace(receipt="" if variant == "a cancellation leaves no receipt" else "cancelled", is_called_not_run=True)
    elif is_late:
        yield s._replace(unanswered=s.unanswered - 1)
        if s.unanswered == 1 or variant == "one refusal settles a doubt":
            yield s._replace(is_called_not_run=True)
    else:
        is_overdue = s.left_at is not None and s.now > s.left_at + MARGIN and s.lead > 0
        yield s._replace(receipt="ran", runs=s.runs + 1, fault="it starts late" if is_overdue else "")


def search(variant: str) -> tuple[str, int]:
    """Gives a promise that breaks, if any does, and how many states it has seen."""
    seen, queue = {State()}, deque([State()])
    while queue:
        s = queue.popleft()
        if fault := s.fault or ("it runs twice" if s.runs > 1 else "it runs, and is called not run" if s.runs and s.is_called_not_run else ""):
            return fault, len(seen)
        arrivals = (after for attempt in s.attempts for after in worker(s, attempt, variant))
        fresh = {*surroundings(s, variant), *gateway(s, variant), *arrivals} - seen
        seen |= fresh
        queue.extend(fresh)
    return "", len(seen)


def main() -> int:
    is_right = True
    for variant in ("the rule", WILD_CLOCK, *FLAWS):
        fault, states = search(variant)
        is_right &= bool(fault) == (variant in FLAWS)
        print(f"{variant}: {fault or 'holds'} ({states:,} states)")
    return not is_right


if __name__ == "__main__":
    sys.exit(main())
