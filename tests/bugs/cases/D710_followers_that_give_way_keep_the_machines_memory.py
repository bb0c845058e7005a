# Expected to fail: open bug D710.
"""Followers "leave a quarter of the machine's or container's memory free, and give way as data grows" (operations, Size the machines).

Node 0's machine has 800 MiB: its /proc/meminfo is a file, which counts what the node's processes hold. The other two nodes' shards get
values of 16 KB, and node 0 follows 400 MiB of those. Its own shards then get 500 MiB of small values, which fit. Its followers give way,
by `worker_followed_bytes`, but a busy worker returns nothing of its general heap, so the node needs more than its machine has. A real
kernel would kill a worker there.

The control has no followers.
"""

import os
import time

from rig.case import CONTROL, TMP, finish, in_background, need, say, until
from rig.client import fast, is_refused, monitor
from rig.cluster import Fleet, settle
from rig.processes import proc_file
from rig.slots import tags

MACHINE_MIB, SHARDS = 800, 12
FILL = "local v = string.rep('x', ARGV[3]) for i = ARGV[1], ARGV[1] + ARGV[2] - 1 do redis.call('SET', KEYS[1] .. i, v) end"
fleet = Fleet("fleet", 3, {"follow_above": 2**40} if CONTROL else None, shards=SHARDS, workers=2)
meminfo = os.open(f"{TMP}/meminfo", os.O_RDWR | os.O_CREAT)
peak_mib = 0


def used_mib() -> int:
    lines = (line for pid in fleet.processes(0) for line in proc_file(f"/proc/{pid}/status").splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) >> 10


def be_the_kernel() -> None:
    global peak_mib
    while True:
        peak_mib = max(peak_mib, used := used_mib())
        os.pwrite(meminfo, f"MemTotal: {MACHINE_MIB << 10} kB\nMemAvailable: {max(0, MACHINE_MIB - used) << 10:9} kB\n".encode(), 0)
        time.sleep(0.1)


def metric_mib(name: str) -> int:
    lines = monitor(0, "/metrics")[1].splitlines()
    return int(sum(float(line.split()[-1]) for line in lines if line.startswith(f"tidemark_worker_{name}{{") and 'node="0"' in line)) >> 20


def fill(shards: list[int], mib: int, value_bytes: int) -> None:
    """At about 25 MiB a second."""
    client, count = fast(1), 250_000 // value_bytes
    for turn in range(mib * 2**20 // (count * (value_bytes + 40) * len(shards))):
        replies = client.many([("EVAL", FILL, 1, TAGS[shard], turn * count, count, value_bytes) for shard in shards])
        need(not any(map(is_refused, replies)), f"could not load the data: {replies}")
        time.sleep(0.008 * len(shards))


def state() -> str:
    return f"node 0 serves {metric_mib('memory_bytes')} MiB, follows {metric_mib('followed_bytes')}, and holds {used_mib()}"


in_background(be_the_kernel)
fleet.start(0, wrapper=["unshare", "--mount", "sh", "-c", f'mount --bind {TMP}/meminfo /proc/meminfo && exec "$@"', "sh"]).start(1, 2)
settle(fleet)
TAGS, own = tags(SHARDS), fleet.shards_on(0)
fill([shard for shard in range(SHARDS) if shard not in own], 800, 16_000)
need(CONTROL or until(lambda: metric_mib("followed_bytes") > 350, 10), f"too little is followed: {state()}")
say(state())
fill(own, 500, 200)
finish(peak_mib > MACHINE_MIB, f"{state()}; its peak was {peak_mib} of the machine's {MACHINE_MIB}")
