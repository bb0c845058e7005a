"""Deadlines are data: a rollback undoes them, a restart keeps them, and a key that was seen to expire stays gone.

These rules take one case at a time. `record.LockSession` has keys expire under load and faults.
"""

import os
import shutil
import signal
import time
from unittest import mock

from cluster import Disk, send_signal, sh
from letter import A, B, rule, same, worker_of
from resp import code

NO_DEADLINE, NO_KEY = -1, -2
AN_HOUR_BEHIND = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec -= 3600;
    return failed;
}
"""


def now_ms():
    return int(time.time() * 1000)


def sleep_past(deadline_ms):
    time.sleep(max(0, deadline_ms - now_ms() + 20) / 1000)


def expect_deadlines(connection, wanted):
    """On the shard of `A`, which is read back from its disk, and that of `B`, which undoes in memory."""
    for tag in (A, B):
        same({name: connection.call("PEXPIRETIME", tag + name) for name in wanted}, wanted)


@rule(nodes=2)
def a_rollback_undoes_deadlines_and_expiries_and_a_power_cut_keeps_them(cluster):
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(2)]
    c = cluster.start().connect()
    victim, disk = worker_of(cluster, 0), disks[cluster.status()["shards"][0]["node"]]
    assert victim != worker_of(cluster, 3)
    soon, later, far = (now_ms() + ms for ms in (5000, 7000, 1_000_000))
    wanted = dict(persisted=soon, extended=soon, overwritten=soon, deleted=soon, shortened=far, doomed=NO_DEADLINE, later=later)
    for tag in (A, B):
        for name, deadline in wanted.items():
            same(c.call("SET", tag + name, name, *(["PXAT", deadline] if deadline > 0 else [])), "OK")
    same(c.call("SESSION", "WAIT", 5000), 14)
    disk.freeze()
    try:
        for tag in (A, B):
            changes = [("PERSIST", "persisted"), ("PEXPIREAT", "extended", far), ("SET", "overwritten", 1), ("DEL", "deleted"),
                       ("PEXPIRE", "shortened", 20), ("PEXPIREAT", "doomed", soon)]
            same([c.call(verb, tag + name, *rest) for verb, name, *rest in changes], [1, 1, "OK", 1, 1, 1])
        time.sleep(0.05)
        same([c.call("GET", f"{tag}shortened") for tag in (A, B)], [None, None])
        send_signal([victim], signal.SIGKILL)
    finally:
        disk.thaw()
    told = c.call("SESSION", "WAIT", 10_000)
    assert code(told) == "ROLLBACK" and " kept=14 issued=28 " in told.text, told
    cluster.wait_healthy()
    c = cluster.connect()
    expect_deadlines(c, wanted)
    sleep_past(soon)
    wanted = {name: NO_KEY if deadline == soon else deadline for name, deadline in wanted.items()}
    expect_deadlines(c, wanted)
    for disk in disks:
        disk.cut_power()
    cluster.destroy()
    for disk in disks:
        disk.unmount()
        disk.mount()
    sleep_past(later)
    c = cluster.start().connect(1)
    expect_deadlines(c, wanted | dict(later=NO_KEY))
    same(sorted(c.call("KEYS", "*")), sorted(tag + name for tag in (A, B) for name in ("doomed", "shortened")))
    same([c.call("GET", f"{tag}shortened") for tag in (A, B)], ["shortened"] * 2)


@rule()
def a_key_that_was_seen_to_expire_stays_gone_when_the_clock_goes_back(cluster):
    library, c = f"{cluster.dir}-behind.so", cluster.connect()
    sh("cc", "-shared", "-fPIC", "-xc", "-o", library, "-", input=AN_HOUR_BEHIND, text=True)
    seen, unseen = now_ms() + 300, now_ms() + 2500
    same([c.call("SET", f"{A}{deadline}", 1, "PXAT", deadline) for deadline in (seen, unseen)], ["OK", "OK"])
    same([c.call("RPUSH", B, 1), c.call("PEXPIREAT", B, seen)], [1, 1])
    sleep_past(seen)
    same([c.call("GET", f"{A}{seen}"), c.call("LLEN", B), c.call("SESSION", "WAIT", 5000)], [None, 0, 6])
    cluster.destroy()
    sleep_past(unseen)
    with mock.patch.dict(os.environ, LD_PRELOAD=library):
        c = cluster.start().connect()
    # The key whose time came while nothing ran shows that the shard's clock did go back.
    same([c.call("GET", f"{A}{unseen}"), c.call("GET", f"{A}{seen}"), c.call("LLEN", B)], ["1", None, 0])
