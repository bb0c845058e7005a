#!/usr/bin/env python3
"""A model of a write that goes through a forwarder. It searches every interleaving for a late or repeated one.

The rules that it checks:

1. A client may leave a link at any time, and send its write again by a new trunk or directly. Every attempt has the
   same slot and serial, and the owner keeps a receipt.
2. A forwarder reads a trunk, gathers what it read, and writes it in a later round.
3. If its onward trunk breaks, it closes the client's channel.
4. Before it reads, writes a round or takes a grant, it looks at its lease. If that has ended, it closes every trunk
   that has forwarded, unread, and drops what it has gathered.
5. It forwards for no trunk that it accepted before the last such turn.

Promises: the write runs at most once; a client that keeps trying is answered; and once a lease has passed since the client
gave the write up, it never runs, since another client may have written the key by then.

A lease can pass only while the network holds nothing, and the forwarder is paused or has nothing to do. So a delay in the
network itself is left out, as it is for a direct link. So are windows, rollbacks and moves.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import Literal, NamedTuple

MAX_ATTEMPTS = 3
MAX_FAULTS = 3
BUGS = (
    "keep no receipt",
    "leave the other half open",
    "read without a lease",
    "write a round without a lease",
    "let a grant hide the lapse",
    "forward for an old trunk",
)

# Where an attempt is. `unread` is in the forwarder's socket, and `sent` on its way to the owner.
Stage = Literal["dialled", "accepted", "unread", "gathered", "sent", "answered", "gone"]


class Attempt(NamedTuple):
    stage: Stage
    is_old: bool = False  # its trunk was accepted before the last turn without a lease
    has_forwarded: bool = False
    is_open: bool = True  # as the client sees it


class State(NamedTuple):
    attempts: tuple[Attempt, ...] = ()
    client: Literal["trying", "answered", "gave up", "long gone"] = "trying"
    runs: int = 0
    ran_late: bool = False
    has_lease: bool = True
    is_paused: bool = False
    faults: int = 0


def put(state: State, index: int, attempt: Attempt) -> State:
    return state._replace(attempts=(*state.attempts[:index], attempt, *state.attempts[index + 1 :]))


GONE = Attempt("gone", is_open=False)


def look_at_lease(state: State) -> State:
    def after(it: Attempt) -> Attempt:
        if it.has_forwarded:
            return it._replace(is_open=False) if it.stage == "sent" else GONE
        return it._replace(is_old=it.stage in ("accepted", "unread"))

    return state if state.has_lease else state._replace(attempts=tuple(map(after, state.attempts)))


def forwarder_steps(state: State, bug: str) -> Iterator[tuple[str, State]]:
    def looked(unless: str) -> State:
        return state if bug == unless else look_at_lease(state)

    yield "grant", looked("let a grant hide the lapse")._replace(has_lease=True)
    for index, it in enumerate(state.attempts):
        if it.stage == "dialled":
            accepted = it._replace(stage="accepted", is_old=not state.has_lease)
            for has_forwarded in (False, True) if state.has_lease else (False,):
                yield "accept", put(state, index, accepted._replace(has_forwarded=has_forwarded))
        elif it.stage == "unread":
            after = looked("read without a lease")
            it = after.attempts[index]
            is_refused = it.stage == "gone" or (it.is_old and bug != "forward for an old trunk")
            # A turn that skips the look may also end in a round.
            stage: Stage = "sent" if bug == "read without a lease" else "gathered"
            yield "read", put(after, index, GONE if is_refused else it._replace(stage=stage, has_forwarded=True))
        elif it.stage == "gathered":
            after = looked("write a round without a lease")
            yield "round", after if after.attempts[index] == GONE else put(after, index, it._replace(stage="sent"))


def steps(state: State, bug: str) -> Iterator[tuple[str, State]]:
    attempts, is_trying = state.attempts, state.client == "trying"
    left = tuple(it._replace(is_open=False) for it in attempts)
    if is_trying and not any(it.is_open for it in attempts):
        if len(attempts) < MAX_ATTEMPTS:
            yield "dial", state._replace(attempts=(*attempts, Attempt("dialled")))
        yield "send directly", state._replace(attempts=(*attempts, Attempt("sent")))
    if is_trying:
        yield "give up", state._replace(client="gave up", attempts=left)
    if not state.is_paused:
        yield from forwarder_steps(state, bug)
    yield "wake", state._replace(is_paused=False)
    for index, it in enumerate(attempts):
        if it.stage == "accepted":
            yield "write", put(state, index, it._replace(stage="unread") if it.is_open else GONE)
        elif it.stage == "sent":
            runs = state.runs == 0 or bug == "keep no receipt"
            after = state._replace(runs=state.runs + runs, ran_late=runs and state.client == "long gone")
            yield "run", put(after, index, it._replace(stage="answered"))
        elif it.stage == "answered" and it.is_open and is_trying:
            yield "answer", state._replace(client="answered")
    if state.faults < MAX_FAULTS:
        faulty = state._replace(faults=state.faults + 1)
        yield "pause", faulty._replace(is_paused=True)
        yield "leave", faulty._replace(attempts=left)
        for index, it in enumerate(attempts):
            if it.has_forwarded and it.stage in ("gathered", "sent", "answered"):
                is_open = it.is_open and bug == "leave the other half open"
                yield "onward trunk breaks", put(faulty, index, GONE._replace(is_open=is_open))
    busy = ("sent",) if state.is_paused else ("sent", "unread", "gathered")
    if all(it.stage not in busy for it in attempts):
        client = "long gone" if state.client == "gave up" else state.client
        yield "a lease passes", state._replace(client=client, has_lease=state.has_lease and not state.is_paused)


def broken_promise(state: State) -> str | None:
    if state.runs > 1:
        return "it runs twice"
    if state.ran_late:
        return "it runs late"
    if state.client == "trying" and any(it.stage == "gone" and it.is_open for it in state.attempts):
        return "the client waits for ever"
    return None


def search(bug: str) -> tuple[int, str | None]:
    """Returns the number of states, and the shortest way to break a promise."""
    paths: dict[State, tuple[str, ...]] = {State(): ()}
    queue = deque(paths)
    while queue:
        state = queue.popleft()
        if broken := broken_promise(state):
            return len(paths), f"{broken}: {', '.join(paths[state])}"
        for name, after in steps(state, bug):
            if after not in paths:
                paths[after] = (*paths[state], name)
                queue.append(after)
    return len(paths), None


def main() -> int:
    is_sound = True
    for bug in ("", *BUGS):
        states, broken = search(bug)
        print(f"{bug or 'the rules'}: {states} states, {broken or 'every promise holds'}")
        is_sound &= (broken is None) == (not bug)
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
