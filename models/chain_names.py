#!/usr/bin/env python3
"""An exhaustive check of CHAIN ONCE: repeats, holds, mirrors, expiry and restores.
chains.py has callers and floors, and chain_checks.py has pay-backs and lost shards.

Shard 0 is the home, and has only the name. Shard 1 has the debit, and shard 2 the credit.

 1. An attempt waits while a record has its name. Otherwise a key answers it, and with no key it opens a chain.
 2. The home's check holds the name as a SET would, even if a step is going to fail.
 3. Once all checks have passed, the home logs that the chain has begun, and the first step depends on that.
    A chain that has begun gives up no hold, and waits for no other chain's.
 4. The closing writes the outcome to the key, unless that is OOM. Every answer waits for its commit.
 5. If a chain that had begun fails, its holds last until the closing is committed.
 6. No operation depends on another shard's until that is mirrored.
 7. A restore finishes a chain that has a step on any shard, and writes its key.

The rival is a chain that is at home on one shard. It either increments the name, or makes the credit's key text.
The key may expire or be deleted at any time. Each operation is a version of its own.
"""

import itertools
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

HOME, DEBIT, CREDIT = SHARDS = range(3)
RIVAL = -1
Cut = tuple[int, ...]  # The length of each shard's log.
NOTHING: Cut = (0, 0, 0)


class Entry(NamedTuple):
    kind: str
    chain: int = RIVAL
    value: str = ""
    after: Cut = NOTHING


Logs = tuple[tuple[Entry, ...], ...]


class Driver(NamedTuple):
    chain: int
    has_begun: bool
    checked: frozenset[int] = frozenset()
    failure: str = ""
    stage: str = "check"
    after: Cut = NOTHING


class State(NamedTuple):
    logs: Logs
    events: tuple[str, ...]  # Those that may yet happen, in any order.
    drivers: frozenset[Driver] = frozenset()
    holds: frozenset[tuple[int, int]] = frozenset()  # Each a shard and a chain.
    committed: Cut = NOTHING
    mirrored: Cut = NOTHING
    told: frozenset[tuple[int, str]] = frozenset()  # Each a length of the home's log, and its key there.


class Case(NamedTuple):
    events: str
    flaw: str = ""
    rival_at: int = HOME


class Violation(Exception):
    """A promise is broken."""


def find(log: tuple[Entry, ...], kind: str, chain: int = RIVAL) -> Entry | None:
    return next((it for it in log if (it.kind, it.chain) == (kind, chain)), None)


def key_in(log: tuple[Entry, ...]) -> str:
    writes = [it.value for it in log if it.kind in ("close", "expire", "rival") and it.value != "OOM"]
    return writes[-1] if writes else ""


def open_chains(logs: Logs) -> list[int]:
    return [it.chain for it in logs[HOME] if it.kind == "open" and not find(logs[HOME], "close", it.chain)]


def result_of(logs: Logs, shard: int) -> str:
    """What a step would give now. There is gold for two debits."""
    if shard == CREDIT:
        return "WRONGTYPE" if find(logs[CREDIT], "rival") else "OK"
    return "OK" if sum({"OK": 1, "ALL": 2}.get(it.value, 0) for it in logs[DEBIT]) < 2 else "INSUFFICIENT"


def join(*cuts: Cut) -> Cut:
    return tuple(map(max, zip(*cuts, strict=True)))


def end_of(s: State, shard: int) -> Cut:
    return tuple(len(s.logs[it]) * (it == shard) for it in SHARDS)


def needs(logs: Logs, cut: Cut) -> Cut:
    return join(cut, *(it.after for log, end in zip(logs, cut, strict=True) for it in log[:end]))


def append(case: Case, s: State, shard: int, entry: Entry) -> State:
    waits = not (entry.kind == "step" and shard == DEBIT and case.flaw == "the first step waits for no mirror")
    logs = (*s.logs[:shard], (*s.logs[shard], entry), *s.logs[shard + 1 :])
    return s._replace(logs=logs, mirrored=join(s.mirrored, entry.after) if waits else s.mirrored)


def answer(case: Case, s: State) -> State:
    """Tells a client what the key holds now."""
    cut = s.committed if case.flaw == "an answer waits for no commit" else join(s.committed, end_of(s, HOME))
    while cut != (wider := needs(s.logs, cut)):
        cut = wider
    return s._replace(committed=cut, told=s.told | {(len(s.logs[HOME]), key_in(s.logs[HOME]))})


def release(s: State, chain: int) -> State:
    return s._replace(holds=frozenset(it for it in s.holds if it[1] != chain))


def swap(s: State, old: Driver, *new: Driver) -> State:
    return s._replace(drivers=s.drivers - {old} | set(new))


def check(case: Case, s: State, d: Driver, shard: int) -> Iterator[State]:
    has_run = shard == HOME or find(s.logs[shard], "step", d.chain)
    results = ["OK" if has_run else result_of(s.logs, shard)]
    if "oom" in case.events and not d.has_begun:
        results.append("OOM")
    for result in results:
        t = s if d.has_begun else s._replace(holds=s.holds - {(shard, d.chain)})
        failure = d.failure or result.removeprefix("OK")
        holds = result == "OK" or d.has_begun
        if shard == HOME:
            holds = case.flaw != "the name is not held" and not (failure and case.flaw == "a failure holds no name")
        if holds and (shard, RIVAL) in s.holds and not d.has_begun:
            yield swap(release(s, d.chain), d, Driver(d.chain, False, failure=d.failure))
            continue
        if holds:
            t = t if find(t.logs[shard], "hold", d.chain) else append(case, t, shard, Entry("hold", d.chain))
            t = t._replace(holds=t.holds | {(shard, d.chain)})
        yield swap(t, d, d._replace(checked=d.checked | {shard}, failure=failure, after=join(d.after, end_of(t, shard))))


def drive(case: Case, s: State, d: Driver) -> Iterator[State]:
    if due := [it for it in SHARDS if it not in d.checked]:
        for shard in due:
            yield from check(case, s, d, shard)
    elif d.stage == "check":
        begins = not d.failure or case.flaw == "a chain that will fail has begun"
        s = append(case, s, HOME, Entry("begun" if begins else "depend", d.chain, after=d.after))
        yield swap(s, d, d._replace(has_begun=d.has_begun or begins, stage="debit", after=end_of(s, HOME)))
    elif d.stage in ("debit", "credit"):
        shard = DEBIT if d.stage == "debit" else CREDIT
        receipt = find(s.logs[shard], "step", d.chain)
        result = receipt.value if receipt else d.failure or result_of(s.logs, shard)
        if shard == CREDIT and result != "OK":
            raise Violation("a chain stands in part")
        s = append(case, s, shard, Entry("repeat", d.chain, "", d.after) if receipt else Entry("step", d.chain, result, d.after))
        stage = "credit" if (shard, result) == (DEBIT, "OK") else "close"
        failure = result.removeprefix("OK") if stage == "close" else ""
        yield swap(s, d, d._replace(stage=stage, failure=failure, after=end_of(s, shard)))
    else:
        s = swap(append(case, s, HOME, Entry("close", d.chain, d.failure or "OK", d.after)), d)
        lasts = d.failure and d.has_begun and case.flaw != "a failure releases at once"
        yield s if lasts else release(s, d.chain)
        yield release(answer(case, s), d.chain)


def recover(case: Case, s: State, cut: Cut) -> State:
    """All that is within the cut is committed, and nothing else is left."""
    logs = tuple(tuple(it._replace(after=NOTHING) for it in log[:end]) for log, end in zip(s.logs, cut, strict=True))
    chains = open_chains(logs)
    alive = {(shard, chain) for shard in SHARDS for chain in chains + [RIVAL] * (not find(logs[shard], "rival"))}
    holds = frozenset((shard, chain) for shard, chain in alive if find(logs[shard], "hold", chain))
    knows = case.flaw != "the home logs no beginning"
    drivers = frozenset(Driver(it, knows and bool(find(logs[HOME], "begun", it))) for it in chains)
    return s._replace(logs=logs, drivers=drivers, holds=holds, committed=cut, mirrored=cut)


def restore(case: Case, logs: Logs) -> None:
    looked_at = [HOME] if case.flaw == "a restore looks only at the home" else SHARDS
    for chain in open_chains(logs):
        debit, credit = (find(logs[it], "step", chain) for it in (DEBIT, CREDIT))
        is_finished = any(find(logs[it], "step", chain) for it in looked_at)
        if debit and debit.value == "OK" and not (is_finished and (credit or result_of(logs, CREDIT) == "OK")):
            raise Violation("a restored trade is in part, or has no key")


def happen(case: Case, s: State, event: str) -> Iterator[State]:
    if event == "send" and (not s.drivers or case.flaw == "only the key is looked at"):
        if key_in(s.logs[HOME]):
            yield answer(case, s)
        else:
            chain = sum(it.kind == "open" for it in s.logs[HOME])
            yield append(case, s, HOME, Entry("open", chain))._replace(drivers=s.drivers | {Driver(chain, False)})
    elif event == "expire":
        yield append(case, s, HOME, Entry("expire" if key_in(s.logs[HOME]) else "delete nothing"))
    elif event == "spend":
        yield append(case, s, DEBIT, Entry("spend", value="ALL"))
    elif event == "rival" and not any(shard == case.rival_at for shard, _ in s.holds):
        if case.rival_at != HOME or not key_in(s.logs[HOME]):
            yield append(case, s, case.rival_at, Entry("hold"))._replace(holds=s.holds | {(case.rival_at, RIVAL)})
    elif event == "rollback":
        for cut in itertools.product(*(range(low, len(log) + 1) for low, log in zip(s.committed, s.logs, strict=True))):
            if needs(s.logs, cut) == cut:
                restore(case, (t := recover(case, s, cut)).logs)
                yield t
    elif event == "crash":  # One machine loses what its mirror lacks, and the others lose nothing.
        for shard in SHARDS:
            for end in range(max(s.committed[shard], s.mirrored[shard]), len(s.logs[shard]) + 1):
                cut = tuple(end if it == shard else len(s.logs[it]) for it in SHARDS)
                if needs(s.logs, cut) != cut:
                    raise Violation("a failed machine takes another's work with it")
                yield recover(case, s, cut)


def moves(case: Case, s: State) -> Iterator[State]:
    for driver in s.drivers:
        yield from drive(case, s, driver)
    if (case.rival_at, RIVAL) in s.holds:
        if case.rival_at == HOME and key_in(s.logs[HOME]):
            raise Violation("an outcome fails the rival's step")
        yield release(append(case, s, case.rival_at, Entry("rival", value="1")), RIVAL)
    for at, event in enumerate(s.events):
        yield from happen(case, s._replace(events=s.events[:at] + s.events[at + 1 :]), event)


def judge(s: State) -> None:
    trades = sum(it.kind == "step" and it.value == "OK" for it in s.logs[DEBIT])
    if trades > 1 + sum(it.kind == "expire" for it in s.logs[HOME]):
        raise Violation("a trade ran twice")
    if any(len(s.logs[HOME]) < end or key_in(s.logs[HOME][:end]) != key for end, key in s.told):
        raise Violation("an outcome that was told is gone")
    if not s.drivers and trades != sum(it.kind == "step" for it in s.logs[CREDIT]):
        raise Violation("gold is not conserved")


def search(case: Case) -> tuple[int, str | None]:
    """Returns how many states were seen, and the first violation."""
    queue = deque([State(((), (), ()), tuple(case.events.split()))])
    seen = set(queue)
    try:
        while queue:
            judge(s := queue.popleft())
            for t in moves(case, s):
                if t not in seen:
                    seen.add(t)
                    queue.append(t)
    except Violation as violation:
        return len(seen), str(violation)
    return len(seen), None


CASES = [
    Case("send send send expire rollback"),
    Case("send send oom spend rollback"),
    Case("send send expire crash"),
    Case("send oom spend rival rollback"),
    Case("send oom spend rival rollback", rival_at=CREDIT),
    Case("send spend rival crash rollback", rival_at=CREDIT),
    Case("send send", "only the key is looked at"),
    Case("send rollback", "an answer waits for no commit"),
    Case("send rival", "the name is not held"),
    Case("send spend rival", "a failure holds no name"),
    Case("send oom rival rollback", "the home logs no beginning", CREDIT),
    Case("send spend rival rollback", "a failure releases at once", CREDIT),
    Case("send oom rival rollback", "a chain that will fail has begun", CREDIT),
    Case("send crash", "the first step waits for no mirror"),
    Case("send rollback", "a restore looks only at the home"),
]

if __name__ == "__main__":
    surprises = 0
    for chosen in CASES:
        states, broken = search(chosen)
        surprises += bool(broken) != bool(chosen.flaw)
        print(f"{states:>8} states  {broken or 'holds'}: {chosen}", flush=True)
    sys.exit(f"{surprises} cases did not end as expected" if surprises else 0)
