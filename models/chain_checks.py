#!/usr/bin/env python3
"""An exhaustive check of what makes a chain whole: its checks, its holds, and the course that it takes.
chains.py has the rest: callers, retries, stray requests and floors.

 1. The home records the chain. Each shard then rehearses the steps that have no receipt there, holds
    their keys, and says which receipts it has. The next step depends on all that they read.
 2. A write that could make a held step or its pay-back fail must wait. Spending a balance need not.
 3. Once a check has failed, and until a credit has run, each step is only given a receipt of failure.
 4. A failure stops the chain and pays its debits back, unless a credit has run or a later step has a
    receipt. If a pay-back has a receipt, the chain stops where it stopped before.
 5. A check logs its hold, and a release is not logged. A shard that rolls back or moves takes up the holds in its log.
 6. The closing releases the holds. That of a debit which another follows lasts until the closing is
    committed, unless it is on the home.

Each operation is a version of its own, and nothing is committed but by a rollback, so every
consistent cut is tried. Step i has key i, on shard i. Shard 0 is the home.
"""

import itertools
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

STEPS = 4
TEXT = -1  # A value on which every step and pay-back fails.
Edges = frozenset[tuple[int, int]]  # Each a shard, and a place in its log.


class Receipt(NamedTuple):
    number: int
    is_pay_back: bool
    has_run: bool


class Version(NamedTuple):
    value: int
    receipts: frozenset[Receipt] = frozenset()
    after: Edges = frozenset()
    has_hold: bool = False


class Driver(NamedTuple):
    checked: frozenset[int] = frozenset()
    found: frozenset[Receipt] = frozenset()
    is_doomed: bool = False
    results: tuple[bool, ...] = ()
    stopped_at: int | None = None
    after: Edges = frozenset()
    is_closed: bool = False


class State(NamedTuple):
    logs: tuple[tuple[Version, ...], ...]
    driver: Driver
    holds: frozenset[int]
    writes_left: int
    faults_left: tuple[str, ...]
    lost: int | None = None


class Case(NamedTuple):
    faults: tuple[str, ...]
    writes: int
    flaw: str = ""
    debits: int = 2


def append(s: State, shard: int, version: Version) -> State:
    return s._replace(logs=(*s.logs[:shard], (*s.logs[shard], version), *s.logs[shard + 1 :]))


def edge_to(s: State, shard: int) -> Edges:
    return frozenset([(shard, len(s.logs[shard]) - 1)])


def changed(value: int, amount: int) -> int | None:
    return None if value == TEXT or value + amount < 0 else value + amount


def amount_of(case: Case, shard: int) -> int:
    return -1 if shard < case.debits else 1


def next_shard(case: Case, d: Driver) -> int | None:
    """Where the next step or pay-back runs, or None at the end."""
    if d.stopped_at is None:
        return len(d.results) if len(d.results) < STEPS else None
    debit = len(d.results) - d.stopped_at - 1
    return debit if debit < min(d.stopped_at, case.debits) else None


def check(case: Case, s: State, shard: int) -> State:
    d, (value, receipts, _, has_hold) = s.driver, s.logs[shard][-1]
    fails = not receipts and changed(value, amount_of(case, shard)) is None
    if not has_hold and case.flaw != "holds are not logged":
        s = append(s, shard, Version(value, receipts, has_hold=True))
    d = d._replace(
        checked=d.checked | {shard},
        found=d.found | receipts,
        is_doomed=d.is_doomed or (fails and case.flaw != "no rehearsal"),
        after=d.after if case.flaw == "no step depends on a check" else d.after | edge_to(s, shard),
    )
    return s._replace(driver=d, holds=s.holds if case.flaw == "no holds" else s.holds | {shard})


def step(case: Case, s: State, shard: int) -> State:
    d, (value, receipts, _, has_hold) = s.driver, s.logs[shard][-1]
    number, is_pay_back = len(d.results), d.stopped_at is not None
    stop = min((it.number - 1 for it in d.found if it.is_pay_back), default=None)
    reached = max((it.number for it in d.found if not it.is_pay_back), default=0)
    stop = None if case.flaw == "pay-backs' receipts are not looked for" else stop
    reached = 0 if case.flaw == "later receipts are not looked for" else reached
    may_stop = number >= reached and not any(d.results[case.debits :]) if stop is None else number == stop
    may_stop &= not is_pay_back
    receipt = next((it for it in receipts if it.number == number), None)
    if receipt is None:
        must_fail = may_stop and (d.is_doomed or stop is not None)
        new = None if must_fail else changed(value, 1 if is_pay_back else amount_of(case, shard))
        receipt = Receipt(number, is_pay_back, new is not None)
        value = value if new is None else new
    s = append(s, shard, Version(value, receipts | {receipt}, d.after, has_hold))
    d = d._replace(
        results=(*d.results, receipt.has_run),
        stopped_at=number if may_stop and not receipt.has_run else d.stopped_at,
        after=edge_to(s, shard),
    )
    while d.stopped_at is not None and (debit := next_shard(case, d)) is not None and not d.results[debit]:
        d = d._replace(results=(*d.results, True))  # It took nothing.
    ends_hold = case.flaw == "a debit's hold ends with its step"
    return s._replace(driver=d, holds=s.holds - {shard} if ends_hold else s.holds)


def close(case: Case, s: State) -> State:
    s = append(s, 0, s.logs[0][-1]._replace(after=s.driver.after))
    kept = () if case.flaw == "the closing releases every debit" else range(1, case.debits - 1)
    return s._replace(driver=s.driver._replace(is_closed=True), holds=s.holds.intersection(kept))


def logged_holds(s: State) -> frozenset[int]:
    return frozenset(shard for shard, log in enumerate(s.logs) if log[-1].has_hold)


def rollbacks(s: State) -> Iterator[State]:
    for cut in itertools.product(*(range(len(log)) for log in s.logs)):
        kept = [log[: end + 1] for log, end in zip(s.logs, cut, strict=True)]
        if all(place <= cut[shard] for log in kept for it in log for shard, place in it.after):
            logs = tuple((log[-1]._replace(after=frozenset()),) for log in kept)
            t = s._replace(logs=logs, driver=Driver())
            yield t._replace(holds=logged_holds(t))


def faults(s: State) -> Iterator[State]:
    fault, s = s.faults_left[0], s._replace(faults_left=s.faults_left[1:])
    if fault == "rollback":
        yield from rollbacks(s)
    elif fault == "move":
        yield s._replace(driver=Driver(), holds=logged_holds(s))
        for shard in s.holds - {0}:
            driver = s.driver._replace(checked=s.driver.checked - {shard})
            holds = s.holds - ({shard} - logged_holds(s))
            yield from (s._replace(driver=it, holds=holds) for it in (driver, s.driver))
    else:  # The lost shard starts empty, or with a backup's gold.
        for t, shard, value in itertools.product(rollbacks(s), range(1, STEPS), (0, 1)):
            yield t._replace(logs=(*t.logs[:shard], (Version(value),), *t.logs[shard + 1 :]), holds=t.holds - {shard}, lost=shard)


def is_over(case: Case, d: Driver) -> bool:
    return len(d.checked) == STEPS and next_shard(case, d) is None


def moves(case: Case, s: State) -> Iterator[State]:
    if len(s.driver.checked) < STEPS:
        yield from (check(case, s, it) for it in range(STEPS) if it not in s.driver.checked)
    elif (at := next_shard(case, s.driver)) is not None:
        yield step(case, s, at)
    elif not s.driver.is_closed:  # A rollback may yet reopen it.
        yield close(case, s)
    for shard, value in itertools.product(range(STEPS), (TEXT, 0, 1)) if s.writes_left else ():
        if value != TEXT or shard not in s.holds:
            t = append(s, shard, s.logs[shard][-1]._replace(value=value, after=frozenset()))
            yield t._replace(writes_left=s.writes_left - 1)
    if s.faults_left:
        yield from faults(s)


def violation(case: Case, s: State) -> str | None:
    sound = [shard for shard in range(STEPS) if shard != s.lost]
    ran = [(shard, it.is_pay_back) for shard in sound for it in s.logs[shard][-1].receipts if it.has_run]
    if len(set(ran)) < len(ran):
        return "a step or a pay-back ran twice"
    if any(is_pay_back for _, is_pay_back in ran) and any(shard >= case.debits for shard, _ in ran):
        return "a debit is paid back, and a credit stays"
    if not is_over(case, s.driver) or s.lost is not None:
        return None
    standing = sum(-1 if is_pay_back else 1 for _, is_pay_back in ran)
    if standing in (0, STEPS):
        return None
    if all(s.driver.results[0 if s.driver.stopped_at is None else s.driver.stopped_at + 1 :]):
        return "a chain stands in part, and its reply does not say so"
    return "a chain stands in part"


def search(case: Case) -> tuple[int, str | None]:
    """Returns how many states were seen, and the first violation."""
    starts = [(1, 1, int(case.debits > 2), 0), (1, 0, 0, 0), (1, 1, TEXT, 0), (1, 1, 0, TEXT)]
    logs = [tuple((Version(value),) for value in values) for values in starts]
    queue = deque(State(it, Driver(), frozenset(), case.writes, case.faults) for it in logs)
    seen = set(queue)
    while queue:
        s = queue.popleft()
        if found := violation(case, s):
            return len(seen), found
        for t in moves(case, s):
            if t not in seen:
                seen.add(t)
                queue.append(t)
    return len(seen), None


CASES = [
    Case((), 3),
    Case(("rollback",), 2),
    Case(("rollback", "rollback"), 1),
    Case(("move", "rollback"), 1),
    Case(("loss",), 2),
    Case(("rollback", "loss", "rollback"), 1),
    Case(("rollback",), 2, debits=3),
    Case((), 0, "no rehearsal"),
    Case((), 1, "no holds"),
    Case((), 2, "a debit's hold ends with its step"),
    Case(("rollback",), 1, "no step depends on a check"),
    Case(("rollback",), 1, "holds are not logged"),
    Case(("move",), 1, "holds are not logged"),
    Case(("rollback",), 2, "the closing releases every debit", debits=3),
    Case(("loss",), 0, "later receipts are not looked for"),
    Case(("loss",), 1, "pay-backs' receipts are not looked for"),
]

if __name__ == "__main__":
    surprises = 0
    for chosen in CASES:
        states, broken = search(chosen)
        surprises += bool(broken) != bool(chosen.flaw)
        print(f"{states:>8} states  {broken or 'holds'}: {chosen}", flush=True)
    sys.exit(f"{surprises} cases did not end as expected" if surprises else 0)
