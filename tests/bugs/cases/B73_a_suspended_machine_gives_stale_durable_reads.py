"""Promise: "pausing ... a node may cost time, but never a right answer" (P16), and keys on the durable port are linearizable (P19, P36).
The contract calls this a limit (B55).

Trigger: one of three machines is suspended for 4 s with both its clocks still, as a virtual machine is until its time is set again. Its
shard fails over, and a new value is confirmed. A client then sends GET to the suspended machine's durable port, and the machine wakes.
Its links are back by then.
In the control the clocks run on during the pause. The machine is its processes under SIGSTOP, with a preloaded `clock_gettime`.
"""

import os
import signal
import struct
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, say, until
from rig.client import durable, settled
from rig.cluster import Fleet
from rig.disks import shim
from rig.network import cut, heal
from rig.processes import thread_states
from rig.slots import key_on

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile int64_t *behind; static int (*real)(clockid_t, struct timespec *);
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) { behind = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCKS_BEHIND"), O_RDONLY | O_CLOEXEC), 0); real = dlsym(RTLD_NEXT, "clock_gettime"); }
    if (id != CLOCK_REALTIME && id != CLOCK_MONOTONIC && id != CLOCK_BOOTTIME) return real(id, t);
    int64_t by, ns;
    do { by = *behind; real(id, t); } while (by != *behind);
    ns = t->tv_sec * 1000000000 + t->tv_nsec - by; t->tv_sec = ns / 1000000000; t->tv_nsec = ns % 1000000000; return 0;
}
/* A wait until a time by those clocks must last as long as it was meant to. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*next)(long, ...); struct timespec until;
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && (b & 127) == 9 && d && real) {
        int64_t ns = ((struct timespec *)d)->tv_nsec + *behind;
        until.tv_sec = ((struct timespec *)d)->tv_sec + ns / 1000000000; until.tv_nsec = ns % 1000000000; d = (long)&until;
    }
    return next(number, a, b, c, d, e, f);
}
"""


def is_stale(name):
    clocks = Path(f"{TMP}/{name}.clocks")
    clocks.write_bytes(bytes(8))
    fleet = Fleet(name, 3, shards=3).start(0, 1).start(2, wrapper=["env", f"LD_PRELOAD={shim(SHIM)}", f"CLOCKS_BEHIND={clocks}"])
    need(fleet.healthy(60), "the cluster did not start")
    time.sleep(1)
    key = key_on(need([it["id"] for it in fleet.status()["shards"] if it["node"] == 2], "node 2 has no shard")[0], 3)
    near = durable(2)
    need(settled(0, "SET", key, "old") == "OK" and near("GET", key) == b"old", "a command failed")
    time.sleep(1)
    pids = fleet.processes(2)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    until(lambda: thread_states(pids) == {"T"}, 2, 0.001)
    began = time.monotonic_ns()
    cut([2], [0, 1])
    time.sleep(4)  # a suspended machine's kernel takes no packets either
    need(settled(0, "SET", key, "new") == "OK", "the shard did not fail over")
    near.send(("GET", key))
    heal()
    if not CONTROL:
        with open(clocks, "r+b") as file:
            file.write(struct.pack("q", time.monotonic_ns() - began))
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    try:
        value = near.read()
    except OSError as error:
        value = error
    say(f"{name}: after SET new was confirmed, a later GET gives {value}")
    fleet.kill()
    return value == b"old"


stale = sum(is_stale(f"trial-{n}") for n in range(6))
finish(stale > 0, f"the durable port gave the old value in {stale} of 6 suspensions")
