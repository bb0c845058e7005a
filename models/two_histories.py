#!/usr/bin/env python3
"""A model of a dispute over two histories. It searches every order of events for a lead that nobody chose.

The rules that it checks:

1. A coordinator hears the store, if that is up, and the nodes that run. It needs most of the nodes to have a record.
2. It leads with a record only if that has every commit that it hears of, on a disk, in the store or in a note, but for
   those which the record says that an operator has given up.
3. Otherwise it refuses, and each node that runs with a record adds all those commits to its note.
4. `accept lost-commits` gives up, in the record that is kept, the commits that the operator was shown.
5. A rewind gives up the commits that it can read on its own machine.

There are two histories. X went on from their common past, and was then restarted, so it has two records. Y has one. At
first each disk and the store are of either. In any order, nodes go off and on, the store goes down and up, and any of
them is emptied or put back to any record, which takes its note away. A rewind may be made while the clock is wrong.

The claim: no lead lacks a commit that was shown in a refusal, unless an operator gave it up, as long as one node that
runs has kept its disk since that refusal. Nor does a lead lack a commit on a disk that it hears. And with every disk and
the store on one record, one `accept` is enough to lead.

Left out: the quorum rules, which `named_disks.py` checks, and time. A refusal and its notes are one step here.
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

Commits = frozenset[str]
NOTHING: Commits = frozenset()
NODES = 3
# Of disks and the store, counting an operator's commands. An argument raises it.
MAX_CHANGES = int(sys.argv[1]) if len(sys.argv) > 1 else 2

# Each is an exception that some release made, and that the search must catch.
BUGS = [
    "a dispute is kept only in the store",
    "a disk that is replaced gives its commits up",
    "a store that is replaced gives its commits up",
    "a note replaces the one before",
    "a rewind gives up what is dated before it",
]


class Record(NamedTuple):
    commits: Commits
    given_up: Commits = NOTHING
    # Those of them that an operator could see as the command ran. Only the checks read this.
    chosen: Commits = NOTHING

    def lacks(self, commits: Commits) -> Commits:
        return commits - self.commits - self.given_up


COMMON, EARLY_X, X, Y = (Record(frozenset(it)) for it in ("", "x", "xz", "y"))
STORE = -1
Note = frozenset[tuple[int, str]]


class Node(NamedTuple):
    record: Record | None
    note: Note = frozenset()
    # What was shown in refusals while it ran on this disk. Only the checks read this.
    witnessed: Commits = NOTHING


class State(NamedTuple):
    nodes: tuple[Node, ...]
    store: Record | None
    changes: int = 0


class Hearing(NamedTuple):
    """Any nodes may be off whenever a coordinator looks, and the store may be down."""

    on: tuple[int, ...]
    has_store: bool


HEARINGS = [Hearing(on, has_store) for on in ((0, 1), (0, 2), (1, 2), (0, 1, 2)) for has_store in (True, False)]


class Model:
    def __init__(self, bug: str | None) -> None:
        self.bug = bug

    def records(self, state: State, hearing: Hearing) -> dict[int, Record]:
        held = {node: state.nodes[node].record for node in hearing.on} | {STORE: state.store if hearing.has_store else None}
        return {holder: record for holder, record in held.items() if record is not None}

    def evidence(self, state: State, hearing: Hearing) -> Note:
        noted = {entry for node in hearing.on for entry in state.nodes[node].note}
        if self.bug == "a disk that is replaced gives its commits up":
            noted = {(holder, commit) for holder, commit in noted if holder not in hearing.on}
        if self.bug == "a store that is replaced gives its commits up":
            noted = {(holder, commit) for holder, commit in noted if holder != STORE or not hearing.has_store}
        return frozenset(noted) | self.shown(state, hearing)

    def shown(self, state: State, hearing: Hearing) -> Note:
        # Only those exceptions ask who showed a commit, so the other searches are spared that.
        is_named = self.bug is not None and "is replaced" in self.bug
        records = self.records(state, hearing).items()
        return frozenset((holder if is_named else STORE, commit) for holder, record in records for commit in record.commits)

    def leads(self, state: State, hearing: Hearing) -> list[Record]:
        commits = commits_of(self.evidence(state, hearing))
        return [record for record in self.records(state, hearing).values() if not record.lacks(commits)]

    def refuse(self, state: State, hearing: Hearing) -> State:
        evidence, shown = self.evidence(state, hearing), self.shown(state, hearing)
        nodes = list(state.nodes)
        for index in hearing.on:
            node = nodes[index]
            if node.record is not None:
                note = shown if self.bug == "a note replaces the one before" else node.note | evidence
                note = frozenset() if self.bug == "a dispute is kept only in the store" else note
                nodes[index] = Node(node.record, note, node.witnessed | commits_of(shown))
        return state._replace(nodes=tuple(nodes))

    def accept(self, state: State, hearing: Hearing, kept: Record) -> State:
        lost = kept.lacks(commits_of(self.evidence(state, hearing)))
        return state._replace(store=Record(kept.commits, kept.given_up | lost, kept.chosen | lost))

    def rewind(self, state: State, store: Record) -> State:
        own = state.nodes[0]
        seen = commits_of(own.note) | (own.record.commits if own.record else NOTHING)
        lost = X.commits | Y.commits if self.bug == "a rewind gives up what is dated before it" else seen
        return state._replace(store=Record(store.commits, store.given_up | lost, store.chosen | seen))

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for hearing in heard(state):
            if not self.leads(state, hearing):
                yield f"refuse {hearing}", self.refuse(state, hearing)
                if hearing.has_store and state.store is not None and state.changes < MAX_CHANGES:
                    yield f"accept {hearing}", self.accept(state, hearing, state.store)._replace(changes=state.changes + 1)
        if state.changes == MAX_CHANGES:
            return
        state = state._replace(changes=state.changes + 1)
        if state.store is not None:
            yield "rewind", self.rewind(state, state.store)
        for record in (None, COMMON, EARLY_X, X, Y):
            name = "nothing" if record is None else sorted(record.commits)
            yield f"the store gets {name}", state._replace(store=record)
            for node in range(NODES):
                yield f"node {node} gets {name}", state._replace(nodes=(*state.nodes[:node], Node(record), *state.nodes[node + 1 :]))

    def breach(self, state: State) -> str | None:
        for hearing in heard(state):
            owed = commits_of(self.shown(state, hearing)).union(*(state.nodes[node].witnessed for node in hearing.on))
            for record in self.leads(state, hearing):
                if lost := owed - record.commits - record.chosen:
                    return f"{hearing} leads without {sorted(lost)}"
        whole = Hearing(tuple(range(NODES)), True)
        if state.store is not None and all(node.record == state.store for node in state.nodes):
            return None if self.leads(self.accept(state, whole, state.store), whole) else "one accept is not enough"
        return None

    def search(self) -> tuple[int, list[str] | None]:
        """Gives the number of states, and the shortest way to a breach."""
        starts = [State(tuple(map(Node, disks)), store) for *disks, store in product((X, Y), repeat=NODES + 1)]
        came_from: dict[State, tuple[str, State] | None] = dict.fromkeys(starts)
        queue = deque(starts)
        while queue:
            state = queue.popleft()
            if breach := self.breach(state):
                story = [breach]
                while step := came_from[state]:
                    story.append(step[0])
                    state = step[1]
                return len(came_from), story[::-1]
            for name, following in self.steps(state):
                if following not in came_from:
                    came_from[following] = name, state
                    queue.append(following)
        return len(came_from), None


def commits_of(note: Note) -> Commits:
    return frozenset(commit for _, commit in note)


def heard(state: State) -> Iterator[Hearing]:
    return (it for it in HEARINGS if 2 * sum(state.nodes[node].record is not None for node in it.on) > NODES)


def main() -> int:
    is_wrong = False
    for bug in [*BUGS, None]:
        states, story = Model(bug).search()
        print(f"{bug or 'the rules'}: {states} states, {'; '.join(story) if story else 'no breach'}", flush=True)
        is_wrong |= (story is None) != (bug is None)
    return int(is_wrong)


if __name__ == "__main__":
    sys.exit(main())
