"""One BITFIELD_RO, PFADD, GEOADD, XDEL or SORT_RO on a key with a long name holds its worker until it is killed, or the cluster rolls back.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client", and P21. docs/commands.md: a command "may do
only a few hundred milliseconds of work", and "Long names and values count by their bytes".

Trigger: a key whose name has 4 MiB (1 MiB is enough to get the worker killed), and one command of a few MB with many elements that
change nothing. Two of them are reads.

With --control the name is short.
"""

from rig.case import CONTROL, finish_timed
from rig.loads import any_harm, harm_of

key = "k" * (1 if CONTROL else 4 << 20) + "{tag}"
cases = {
    "BITFIELD_RO": ([("SET", key, "x")], [("BITFIELD_RO", key, *["GET", "u8", 0] * 300_000)]),
    "PFADD": ([("PFADD", "{tag}", *range(10_000)), ("RENAME", "{tag}", key)], [("PFADD", key, *[1] * 1_000_000)]),
    "GEOADD": ([], [("GEOADD", key, *[1, 1, "base"] * 300_000)]),
    "XDEL": ([("XADD", key, 1, "a", "b")], [("XDEL", key, *[5] * 1_000_000)]),
    "SORT_RO": ([("RPUSH", "{tag}", *range(200_000)), ("RENAME", "{tag}", key)], [("SORT_RO", key, "BY", "{tag}*", "LIMIT", 0, 1)]),
}
finish_timed(
    *any_harm([harm_of(name, *case) for name, case in cases.items()] + [harm_of("BITFIELD_RO", *cases["BITFIELD_RO"], "rollback")])
)
