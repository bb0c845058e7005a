#!/usr/bin/env python3
"""A model of witnesses whose disks the record names. It searches every interleaving for a lost change.

The rules that it checks:

1. A witness keeps a promise and the whole record, and answers no term below its promise.
2. After a start it is *suspect*, and accepts no record until a check has cleared it.
3. A disk has a *stamp*: an id, and a count of its starts. The record names a stamp for each node. Only a leader
   counts a start, on a disk that is named, and it has the disk stamped before it records the count.
4. A disk is *named* if it has the recorded id and at least that count. It is *on record* if, besides, the record
   does not call it *new*.
5. A check needs answers from more than half of the witnesses. A disk that is not on record counts as empty.
   At least half must be left when the empty ones and one suspect are struck out. If every node of the record has
   answered, only the one or the other is struck out, and it is also enough that no witness is empty.
6. A change is announced once a majority of disks on record have accepted it, or else every witness has.
7. A leader gives any other disk a fresh id once that has accepted its record. One change calls the disk new,
   and the next puts it on record.
8. A change of witnesses, and a check of that record, need both the old group and the new. But a *handover*, which changes
   nothing else, may be followed by a record that names only the new group once the old group alone has accepted it.
9. A node that is no witness accepts the record after each start, which `healthy` waits for, and after each change of
   witnesses, which a removal waits for.
10. A record names the last change that its writer knew to be announced. Any record that outranks it must have that
    change, or the cluster would stop for an operator.

A scenario is a list of events, which happen in that order, at any point among the protocol's steps. Any disk may
be out of reach for any time. The store is not trusted: every swap succeeds, and a claim may read any record that
a coordinator last wrote. In every state, a claim that hears each node's latest disk must be able to pass.

Left out: clocks and leases, the shards' logs, the several workers of a node, and an operator's leave for one witness to
go on alone. A check is one step here. Its two askings are what make it seem so, and the simulator tests those.
"""

import sys
from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from itertools import combinations
from multiprocessing import Pool
from typing import NamedTuple, TypeVar

T = TypeVar("T")

# commit     the leader writes a change
# claim      one more coordinator may claim from now on
# healthy    nothing happens until each node's latest disk is on record, and that has been announced
# level      the same, and each witness's disk has accepted that record
# restart N  node N starts again
# copy N     its disk is copied to the shelf
# blank N    its disk goes to the shelf, and it starts with an empty one
# twin N     another machine starts with its id and an empty disk, while the first runs on
# back N     it starts with the oldest of its disks on the shelf
# with G of N  at first the witnesses are G, and the record has the nodes N. Otherwise both are all of them
# witnesses G  the leader changes them to G
# handover G   it hands over to G
# add N        the leader adds those nodes
# remove N     it drains and removes that node, and an empty machine answers for it from then on
REPLACED = "twin 2, healthy, commit, blank 0"
REPLACED_AND_RESTARTED = "blank 2, claim, healthy, commit, back 2, blank 0"
BACK_TOGETHER = "blank 1, healthy, blank 2, healthy, commit, claim, back 1, back 2"
COPIES_TOGETHER = "copy 1, copy 2, restart 1, restart 2, level, commit, back 1, back 2"
COPIES_RESTARTED = COPIES_TOGETHER + ", restart 1, restart 2"
SAME_START = "copy 2, commit, claim, back 2"
RIVALS = "claim, commit, twin 2, commit"
TWO_STARTS = "restart 2, claim, restart 2, blank 1"
OF_FOUR = "blank 3, healthy, commit, back 3, blank 0"
TWIN_OF_FOUR = "twin 3, healthy, commit, blank 0"
FORMER_REPLACED = "with 01 of 01, copy 0, add 2, witnesses 02, level, blank 1, healthy, commit, back 0"
ID_USED_AGAIN = "with 01 of 012, copy 0, witnesses 02, remove 1, commit, back 0"
REMOVED_EARLY = "with 012 of 012, copy 0, add 3, witnesses 03, remove 2, back 0"
ONE_OF_A_PAIR = "copy 0, commit, back 0"
HANDED_OVER = "with 01 of 0123, claim, handover 23, commit"

SCENARIOS = [
    (4, HANDED_OVER),
    (3, "with 01 of 012, copy 0, claim, handover 012, commit, back 0"),
    (3, "with 01 of 012, copy 1, commit, handover 012, back 1, claim"),
    (3, "with 012 of 012, copy 0, witnesses 01, commit, handover 012, restart 1, restart 2, back 0"),
    (4, "with 01 of 0123, copy 0, handover 123, commit, back 0"),
    (4, "with 01 of 0123, commit, handover 0123, blank 1, restart 2, commit"),
    (3, REPLACED),
    (3, REPLACED_AND_RESTARTED),
    (3, BACK_TOGETHER),
    (3, COPIES_RESTARTED),
    (3, "blank 0, healthy, blank 1, healthy, blank 2, healthy, commit, back 0, back 1, back 2"),
    (3, SAME_START),
    (3, RIVALS),
    (3, TWO_STARTS),
    (3, "blank 2, claim, commit, back 2"),
    (2, "claim, commit, blank 1, healthy, commit, back 1"),
    (4, OF_FOUR),
    (4, TWIN_OF_FOUR),
    (3, FORMER_REPLACED),
    (3, ID_USED_AGAIN),
    (4, REMOVED_EARLY),
    (2, ONE_OF_A_PAIR),
    (3, "with 01 of 012, copy 0, claim, witnesses 02, remove 1, commit, back 0"),
    (3, "with 01 of 012, copy 0, copy 1, claim, witnesses 02, level, back 1, healthy, commit, back 0"),
    (4, "with 01 of 0123, copy 0, witnesses 023, level, blank 1, healthy, commit, back 0"),
]
# Each must be caught in the scenario given.
FLAWS = [
    ("a check knows a witness only by its node", 3, REPLACED),
    ("a check knows a witness only by its node", 3, BACK_TOGETHER),
    ("another disk is only suspect", 3, REPLACED_AND_RESTARTED),
    ("another disk's vote counts", 3, RIVALS),
    ("a new disk is on record at once", 3, REPLACED_AND_RESTARTED),
    ("half of the others may let a disk in", 4, TWIN_OF_FOUR),
    ("starts are not counted", 3, COPIES_TOGETHER),
    ("a disk counts its own starts", 3, COPIES_RESTARTED),
    ("a check strikes out no suspect", 3, SAME_START),
    ("a suspect accepts records", 3, SAME_START),
    ("no promises", 3, RIVALS),
    ("only witnesses are given the record", 3, FORMER_REPLACED),
    ("healthy waits only for the witnesses", 3, FORMER_REPLACED),
    ("a check hears only the witnesses", 3, ID_USED_AGAIN),
    ("half may accept", 2, ONE_OF_A_PAIR),
    ("a handover needs only the new group", 4, HANDED_OVER + ", commit"),
    # These are safe, but stop.
    ("any record is evidence", 3, "claim, commit"),
    ("record a start before its stamp", 3, TWO_STARTS),
    ("every node is not enough", 2, "blank 1"),
    # No rule can tell a majority that goes back within one start from a snapshot of every disk.
    ("", 3, "copy 1, copy 2, commit, back 1, back 2"),
    # Nor a machine that goes back to when it was the whole cluster.
    ("", 2, "with 0 of 0, copy 0, add 1, witnesses 01, commit, back 0"),
]

Nodes = frozenset[int]


class Stamp(NamedTuple):
    id: tuple[int, int]
    starts: int


class Name(NamedTuple):
    stamp: Stamp
    is_new: bool


class Record(NamedTuple):
    term: int
    # A letter for each change and a digit for each claim. The protocol sees only its length.
    history: str
    names: tuple[Name, ...]
    # The witnesses come last, after the former ones if this change replaced them.
    groups: tuple[Nodes, ...]
    nodes: Nodes
    known_announced: str


class Disk(NamedTuple):
    node: int
    # The start of the process that runs on it. None on the shelf.
    start: int | None
    stamp: Stamp | None
    is_counted: bool
    promise: int
    record: Record | None
    is_suspect: bool


class Leader(NamedTuple):
    record: Record
    # Indexes of disks. `accepted` is of this very record.
    cleared: frozenset[int]
    accepted: frozenset[int]
    is_announced: bool
    is_handing_over: bool = False


class State(NamedTuple):
    disks: tuple[Disk, ...]
    leaders: tuple[Leader, ...]
    announced: str
    claims_left: int
    events_done: int


class Breach(Exception):
    pass


def put(items: tuple[T, ...], at: int, item: T) -> tuple[T, ...]:
    return (*items[:at], item, *items[at + 1 :])


def age(record: Record) -> tuple[int, int]:
    return record.term, len(record.history)


def running(state: State) -> list[int]:
    return [at for at, disk in enumerate(state.disks) if disk.start is not None]


def latest(state: State, node: int) -> int:
    own = (at for at in running(state) if state.disks[at].node == node)
    return max(own, key=lambda at: state.disks[at].start or 0)


def nodes_in(digits: str) -> Nodes:
    return frozenset(map(int, digits))


def is_witness(disk: Disk, record: Record) -> bool:
    return any(disk.node in group for group in record.groups)


def knows_witnesses(disk: Disk, record: Record) -> bool:
    return disk.record is not None and disk.record.groups == record.groups


def is_named(disk: Disk, record: Record) -> bool:
    named = record.names[disk.node].stamp
    return disk.stamp is not None and disk.stamp.id == named.id and disk.stamp.starts >= named.starts


def is_on_record(disk: Disk, record: Record) -> bool:
    return is_named(disk, record) and not record.names[disk.node].is_new


class Model:
    def __init__(self, flaw: str, size: int, scenario: str) -> None:
        self.flaw, self.size, self.events = flaw, size, scenario.split(", ")
        self.first_group = self.first_nodes = frozenset(range(size))
        if self.events[0].startswith("with"):
            self.first_group, self.first_nodes = map(nodes_in, self.events.pop(0).split()[1::2])
        self.passes_check = lru_cache(1 << 16)(self.judge_check)

    def judge_check(self, disks: tuple[Disk, ...], record: Record) -> bool:
        """Rules 5 and 8. The disks are of different nodes."""
        has_every_node = record.nodes <= {disk.node for disk in disks} or self.flaw == "a check hears only the witnesses"
        return all(self.vouch([it for it in disks if it.node in group], len(group), record, has_every_node) for group in record.groups)

    def vouch(self, disks: list[Disk], size: int, record: Record, has_every_node: bool) -> bool:
        empty = suspects = 0
        for disk in disks:
            is_other = not is_on_record(disk, record) and self.flaw != "a check knows a witness only by its node"
            if disk.record is None or (is_other and self.flaw != "another disk is only suspect"):
                empty += 1
            elif (disk.is_suspect or is_other) and self.flaw != "a check strikes out no suspect":
                suspects = 1
        left = len(disks) - (max(empty, suspects) if has_every_node else empty + suspects)
        are_all_here = has_every_node and len(disks) == size and not empty
        return are_all_here or (2 * len(disks) > size and 2 * left >= size)

    def is_quorum(self, disks: list[Disk], record: Record) -> bool:
        """Rules 6 and 8."""
        return all(self.are_enough([it for it in disks if it.node in group], len(group), record) for group in record.groups)

    def are_enough(self, disks: list[Disk], size: int, record: Record) -> bool:
        nodes = len({disk.node for disk in disks})
        on_record = len({disk.node for disk in disks if is_on_record(disk, record)})
        if self.flaw == "another disk's vote counts":
            return 2 * nodes > size
        if self.flaw == "half of the others may let a disk in":
            return 2 * nodes > size and 2 * on_record >= size
        if self.flaw == "half may accept":
            return 2 * on_record >= size
        return 2 * on_record > size or (nodes == size and self.flaw != "every node is not enough")

    def audiences(self, state: State, term: int) -> Iterator[tuple[int, ...]]:
        willing = [at for at in running(state) if state.disks[at].promise <= term]
        for count in range(min(2, len(self.first_group)), self.size + 1):
            for heard in combinations(willing, count):
                if len({state.disks[at].node for at in heard}) == count:
                    yield heard

    def drafts(self, state: State, heard: tuple[int, ...]) -> set[Record]:
        """The records that a claim might take, whatever the store holds."""
        held = [record for at in heard if (record := state.disks[at].record)]
        stores = [[leader.record] for leader in state.leaders] + [[]]
        return {max(held + stored, key=age) for stored in stores if held + stored}

    def claims(self, state: State) -> Iterator[tuple[tuple[int, ...], Record]]:
        for heard in self.audiences(state, len(state.leaders)):
            for record in self.drafts(state, heard):
                if self.passes_check(tuple(state.disks[at] for at in heard), record):
                    yield heard, record

    def promise(self, state: State, heard: tuple[int, ...], term: int) -> State:
        if self.flaw == "no promises":
            return state
        disks = (disk._replace(promise=term) if at in heard else disk for at, disk in enumerate(state.disks))
        return state._replace(disks=tuple(disks))

    def claim_steps(self, state: State) -> Iterator[tuple[str, State]]:
        """Every possible claim is judged, even if the scenario has no coordinator left to make it."""
        term = len(state.leaders)
        for heard, found in self.claims(state):
            if not found.history.startswith(state.announced):
                raise Breach(f"an announced change is lost, by a claim that hears disks {heard}")
            if state.claims_left:
                record = found._replace(term=term, history=found.history + str(term))
                leaders = (*state.leaders, Leader(record, frozenset(heard), frozenset(), False))
                after = self.promise(state, heard, term)
                yield f"claim{heard}", after._replace(leaders=leaders, claims_left=state.claims_left - 1)

    def write(
        self, state: State, term: int, letter: str, changed: dict[int, Name], groups: tuple[Nodes, ...] = (), nodes: Nodes | None = None
    ) -> State:
        leader, last = state.leaders[term], state.leaders[term].record
        names = (changed.get(node, Name(old.stamp, False)) for node, old in enumerate(leader.record.names))
        record = Record(term, last.history + letter, tuple(names), groups or last.groups[-1:], nodes or last.nodes, last.history)
        return state._replace(leaders=put(state.leaders, term, Leader(record, leader.cleared, frozenset(), False, letter == "h")))

    def accept(self, state: State, term: int, at: int) -> State:
        leader = state.leaders[term]
        disks = put(state.disks, at, state.disks[at]._replace(promise=term, record=leader.record, is_suspect=False))
        if leader.is_announced:
            return state._replace(disks=disks)
        leader, announced = leader._replace(accepted=leader.accepted | {at}), state.announced
        needed = leader.record
        if leader.is_handing_over:
            needed = needed._replace(groups=(needed.groups[self.flaw == "a handover needs only the new group"],))
        if self.is_quorum([disks[it] for it in leader.accepted], needed):
            shorter, announced = sorted([announced, leader.record.history], key=len)
            if not announced.startswith(shorter):
                raise Breach("two leaders announce different changes")
            leader = leader._replace(accepted=frozenset(), is_announced=True)
        return state._replace(disks=disks, leaders=put(state.leaders, term, leader), announced=announced)

    def naming_steps(self, state: State, term: int, at: int) -> Iterator[tuple[str, State]]:
        """Rules 3 and 7."""
        leader, disk = state.leaders[term], state.disks[at]
        name = leader.record.names[disk.node]
        assert disk.start is not None
        if leader.is_announced and name.is_new:
            yield "records", self.write(state, term, "r", {})
        if not leader.is_announced or disk.is_suspect or not disk.record or disk.record.term != term:
            return
        is_other = not is_named(disk, leader.record)
        # The pair stands for a random number.
        wanted_id = (disk.start, term) if is_other else name.stamp.id
        if disk.stamp and disk.stamp.id == wanted_id and disk.is_counted:
            if disk.stamp != name.stamp:
                new = Name(disk.stamp, is_other and self.flaw != "a new disk is on record at once")
                yield f"names-{at}", self.write(state, term, "n", {disk.node: new})
        elif disk.promise <= term:
            stamp = Stamp(wanted_id, 1 + max(name.stamp.starts, disk.stamp.starts if disk.stamp else 0))
            stamped = disk._replace(stamp=stamp, is_counted=True)
            yield f"stamps-{at}", state._replace(disks=put(state.disks, at, stamped))
            if self.flaw == "record a start before its stamp":
                yield f"names-{at}", self.write(state, term, "n", {disk.node: Name(stamp, is_other)})

    def leader_steps(self, state: State, term: int) -> Iterator[tuple[str, State]]:
        leader = state.leaders[term]
        for heard in self.audiences(state, term):
            suspects = {at for at in heard if state.disks[at].is_suspect} - leader.cleared
            if suspects and self.passes_check(tuple(state.disks[at] for at in heard), leader.record):
                leaders = put(state.leaders, term, leader._replace(cleared=leader.cleared | suspects))
                yield f"clears{heard}", self.promise(state, heard, term)._replace(leaders=leaders)
        for at in running(state):
            disk = state.disks[at]
            may_accept = not disk.is_suspect or at in leader.cleared or self.flaw == "a suspect accepts records"
            if may_accept and disk.promise <= term and (is_witness(disk, leader.record) or self.is_owed(disk, leader.record)):
                yield f"disk-{at}-accepts", self.accept(state, term, at)
        if leader.is_announced and len(leader.record.groups) > 1:
            yield "drops-the-former", self.write(state, term, "w", {})
        for node in leader.record.nodes:
            yield from self.naming_steps(state, term, latest(state, node))

    def is_owed(self, disk: Disk, record: Record) -> bool:
        """Rule 9."""
        is_behind = disk.is_suspect or not knows_witnesses(disk, record)
        return disk.node in record.nodes and is_behind and self.flaw != "only witnesses are given the record"

    def is_healthy(self, state: State, must_be_level: bool) -> bool:
        leader = state.leaders[-1]
        disks = [state.disks[latest(state, node)] for node in leader.record.nodes]
        if self.flaw in ("only witnesses are given the record", "healthy waits only for the witnesses"):
            disks = [disk for disk in disks if is_witness(disk, leader.record)]
        is_level = all(
            disk.record == leader.record and disk.is_counted and leader.record.names[disk.node].stamp == disk.stamp
            for disk in disks
            if is_witness(disk, leader.record)
        )
        are_sound = all(is_on_record(disk, leader.record) and not disk.is_suspect for disk in disks)
        return leader.is_announced and are_sound and ((is_level and len(leader.record.groups) == 1) or not must_be_level)

    def started(self, disk: Disk, start: int) -> Disk:
        disk = disk._replace(start=start, is_suspect=True, is_counted=self.flaw == "starts are not counted")
        if self.flaw == "a disk counts its own starts" and disk.stamp:
            return disk._replace(stamp=disk.stamp._replace(starts=disk.stamp.starts + 1), is_counted=True)
        return disk

    def disk_event(self, state: State, verb: str, node: int) -> State:
        at, start = latest(state, node), state.events_done
        disk, disks = state.disks[at], state.disks
        shelved, blank = disk._replace(start=None), Disk(node, start, None, False, 0, None, True)
        if verb in ("copy", "twin"):
            return state._replace(disks=(*disks, shelved if verb == "copy" else blank))
        disks = put(disks, at, shelved)
        if verb == "blank":
            disks = (*disks, blank)
        else:
            shelf = (it for it, old in enumerate(state.disks) if old.node == node and old.start is None)
            chosen = at if verb == "restart" else next(shelf)
            disks = put(disks, chosen, self.started(disks[chosen], start))
        leaders = tuple(leader._replace(cleared=leader.cleared - {at}) for leader in state.leaders)
        return state._replace(disks=disks, leaders=leaders)

    def change_nodes(self, state: State, term: int, verb: str, named: Nodes) -> Iterator[State]:
        record = state.leaders[term].record
        if verb == "add":
            yield self.write(state, term, "a", {}, nodes=record.nodes | named)
        elif verb in ("witnesses", "handover"):
            yield self.write(state, term, verb[0], {}, groups=(record.groups[-1], named))
        elif len(record.groups) == 1 and not named & record.groups[0]:
            staying = record.nodes - named
            if all(knows_witnesses(state.disks[latest(state, node)], record) for node in staying):
                yield self.disk_event(self.write(state, term, "x", {}, nodes=staying), "blank", min(named))

    def event_steps(self, state: State) -> Iterator[State]:
        verb, _, node = self.events[state.events_done].partition(" ")
        state = state._replace(events_done=state.events_done + 1)
        if verb == "claim":
            yield state._replace(claims_left=state.claims_left + 1)
        elif verb == "commit":
            for term, leader in enumerate(state.leaders):
                if leader.is_announced:
                    yield self.write(state, term, "c", {})
        elif verb in ("add", "witnesses", "handover", "remove"):
            for term, leader in enumerate(state.leaders):
                if leader.is_announced:
                    yield from self.change_nodes(state, term, verb, nodes_in(node))
        elif node:
            yield self.disk_event(state, verb, int(node))
        elif self.is_healthy(state, verb == "level"):
            yield state

    def check_progress(self, state: State) -> None:
        """It is owed only while at most one node has changed its disk since the cluster was healthy."""
        since = ", ".join(self.events[: state.events_done]).split("healthy")[-1].split(", ")
        if len({event[-1] for event in since if event.startswith(("blank", "twin", "back"))}) > 1:
            return
        heard = tuple(latest(state, node) for node in range(self.size))
        disks = [state.disks[at] for at in heard]
        for record in self.drafts(state, heard):
            if not (self.passes_check(tuple(disks), record) and self.is_quorum(disks, record)):
                raise Breach("no progress, though every node answers")

    def check_evidence(self, state: State) -> None:
        """Rule 10."""
        for held in {disk.record for disk in state.disks if disk.record}:
            shown = held.history if self.flaw == "any record is evidence" else held.known_announced
            if any(age(it.record) >= age(held) and not it.record.history.startswith(shown) for it in state.leaders):
                raise Breach("a disk seems to show a change that a later record lacks")

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        self.check_progress(state)
        self.check_evidence(state)
        yield from self.claim_steps(state)
        for term in range(len(state.leaders)):
            for name, after in self.leader_steps(state, term):
                yield f"{term}:{name}", after
        if state.events_done < len(self.events):
            for after in self.event_steps(state):
                yield self.events[state.events_done].upper(), after

    def search(self) -> tuple[int, str]:
        """The number of states, and a shortest trace to a breach if there is one."""
        stamp = Stamp((0, 0), 1)
        first = Record(0, "", (Name(stamp, False),) * self.size, (self.first_group,), self.first_nodes, "")
        disks = tuple(Disk(node, 0, stamp, True, 0, first if node in first.nodes else None, False) for node in range(self.size))
        start = State(disks, (Leader(first, frozenset(), frozenset(), True),), "", 0, 0)
        traces, queue = {start: ""}, deque([start])
        while queue:
            state = queue.popleft()
            try:
                for name, after in self.steps(state):
                    after = forget_used_clearances(after)
                    if after not in traces:
                        traces[after] = f"{traces[state]} {name}"
                        queue.append(after)
            except Breach as breach:
                return len(traces), f"{breach}\n   {traces[state]}"
        assert any(state.events_done == len(self.events) for state in traces), "the scenario never ends"
        return len(traces), ""


def forget_used_clearances(state: State) -> State:
    """They change nothing, and would tell equal states apart."""
    suspects = {at for at, disk in enumerate(state.disks) if disk.is_suspect}
    return state._replace(leaders=tuple(it._replace(cleared=it.cleared & suspects) for it in state.leaders))


def is_as_expected(flaw: str, size: int, scenario: str, must_break: bool) -> bool:
    states, breach = Model(flaw, size, scenario).search()
    verdict = "ok" if bool(breach) == must_break else "FAILED"
    print(f"{verdict}: {flaw or 'the design'}; {size} nodes, {scenario}; {states} states: {breach or 'holds'}", flush=True)
    return verdict == "ok"


if __name__ == "__main__":
    jobs = [("", *scenario, False) for scenario in SCENARIOS] + [(*flawed, True) for flawed in FLAWS]
    with Pool(6) as pool:
        sys.exit(not all(pool.starmap(is_as_expected, jobs, chunksize=1)))
