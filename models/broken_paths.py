#!/usr/bin/env python3
"""Every way for one zone's paths to break, and what the leader makes of it. A broken path is evidence against neither end.

The rules that it checks:

1. Shards go only to the *core*, whose machines all reach each other. The leader leaves out the fewest that it can, such that
   two zones stay. It tries the zone of each end of one path, and a greedy choice (`leader/health/cover.rs`).
2. A witness is *gone* if the leader does not hear it, and no standby that answers does. Without an answer it is gone too.
   A standby answers by way of any machine that hears both (`leader/health/absence.rs`).
3. The leader drops the witnesses that it does not hear. But if the rest would not outlive every zone, it keeps as few of
   those that are not gone as make them do so (`leader/marks.rs`).

Any set of the paths with an end in one zone may be broken, and that zone may then be lost. The core must span two zones, no
more machines may be left out than that zone has, and most witnesses must lie outside it.

Time, the order of moves, disks and faults of two zones are left to `tidemark sim --half-broken`.
"""

import sys
from collections.abc import Iterator
from itertools import combinations

LAYOUTS = ["abc", "aabc", "aabbc", "aaabc", "aabbcc", "aaabbc"]
FLAWS = [
    "empty each machine that two others name",
    "leave out the fewest, whatever their zones",
    "leave out the most named, again and again",
    "take the leader's word that a witness is gone",
]

Path = tuple[int, int]


def subsets(paths: list[Path]) -> Iterator[set[Path]]:
    return (set(chosen) for size in range(len(paths) + 1) for chosen in combinations(paths, size))


def complete(out: set[int], broken: set[Path]) -> set[int]:
    while ends := [end for path in broken if not out & set(path) for end in path]:
        out = out | {max(sorted(ends), key=ends.count)}
    for node in sorted(out):
        if all(set(path) <= out for path in broken if node in path):
            out = out - {node}
    return out


def zones_left(zones: str, out: set[int]) -> int:
    return len({zone for node, zone in enumerate(zones) if node not in out})


def leave_out(zones: str, broken: set[Path], flaw: str) -> set[int]:
    ends = [end for path in broken for end in path]
    if flaw == "empty each machine that two others name":
        return {node for node in ends if ends.count(node) >= 2}
    choices = [complete(set(), broken)]
    if broken and flaw != "leave out the most named, again and again":
        choices += [complete({node for node in ends if zones[node] == zones[end]}, broken) for end in min(broken)]
    minds_zones = flaw != "leave out the fewest, whatever their zones"
    return min(choices, key=lambda out: (minds_zones and zones_left(zones, out) < 2, len(out)))


def check_core(zones: str, faulty: str, flaw: str) -> str | None:
    paths = [(a, b) for a, b in combinations(range(len(zones)), 2) if faulty in (zones[a], zones[b])]
    for broken in subsets(paths):
        out = leave_out(zones, broken, flaw)
        if zones_left(zones, out) < 2 or len(out) > zones.count(faulty):
            return f"zones {zones}, broken {sorted(broken)}, left out {sorted(out)}"
    return None


def outlives(zones: str, group: list[int], zone: str) -> bool:
    return 2 * sum(zones[node] != zone for node in group) > len(group)


def choose_voters(zones: str, nodes: list[int]) -> list[int]:
    """The zones take turns. If there are three, it chooses so few that none has half."""
    turns = sorted((sum(zones[it] == zones[node] for it in nodes[:nth]), node) for nth, node in enumerate(nodes))
    while len({zones[it] for it in nodes}) >= 3 and 2 * (turns[-1][0] + 1) >= len(turns):
        turns.pop()
    return [node for _, node in turns]


def next_witnesses(zones: str, heard: list[int], unheard: list[int]) -> list[int]:
    nodes, wanted = list(heard), choose_voters(zones, heard)
    for node in unheard:
        if all(outlives(zones, wanted, zone) for zone in zones):
            break
        if all(zones[it] != zones[node] for it in nodes):
            nodes.append(node)
            wanted = choose_voters(zones, nodes)
    return wanted


def check_witnesses(zones: str, faulty: str, flaw: str) -> str | None:
    nodes, coordinators = list(range(len(zones))), [zones.index(zone) for zone in "abc"]
    paths = [(node, at) for node in nodes for at in coordinators if node != at and faulty in (zones[node], zones[at])]
    current = choose_voters(zones, nodes)
    for broken in subsets(paths):
        for leader in coordinators:
            heard = [it for it in nodes if (it, leader) not in broken]
            standbys = [at for at in coordinators if at != leader and any((it, at) not in broken for it in heard)]
            if flaw == "take the leader's word that a witness is gone":
                standbys = []
            unheard = [it for it in current if it not in heard and any((it, at) not in broken for at in standbys)]
            wanted = next_witnesses(zones, heard, unheard)
            may_change = len(wanted) >= 2 and all(2 * len(set(group) & set(heard)) > len(group) for group in (current, wanted))
            if may_change and not outlives(zones, wanted, faulty):
                return f"zones {zones}, leader {leader}, (node, coordinator) broken {sorted(broken)}, witnesses {wanted}"
    return None


def search(flaw: str) -> str | None:
    checks = [check_witnesses] if "witness" in flaw else [check_core] if flaw else [check_core, check_witnesses]
    failures = (check(zones, faulty, flaw) for check in checks for zones in LAYOUTS for faulty in "abc")
    return next(filter(None, failures), None)


def main() -> int:
    failures = {flaw: search(flaw) for flaw in ["", *FLAWS]}
    for flaw, failure in failures.items():
        print(f"{flaw or 'the rules'}: {failure or 'holds'}")
    return int(any(bool(flaw) != bool(failure) for flaw, failure in failures.items()))


if __name__ == "__main__":
    sys.exit(main())
