"""A machine that is suspended with both its clocks still: its processes under SIGSTOP, with a preloaded `clock_gettime`."""

import signal
import struct
import time
from pathlib import Path
from typing import Any

from .case import TMP, need
from .cluster import Fleet, settle
from .disks import shim
from .network import cut
from .processes import signal_all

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


class Suspendable(Fleet):
    """Three machines with a shard each. Machine 2 can be suspended."""

    def __init__(self, name: str, tuning: dict[str, Any] | None = None) -> None:
        super().__init__(name, 3, tuning, shards=3, copies=2)
        self.clocks = Path(f"{TMP}/{name}.clocks")
        self.clocks.write_bytes(bytes(8))
        self.start(0, 1).start(2, wrapper=["env", f"LD_PRELOAD={shim(SHIM)}", f"CLOCKS_BEHIND={self.clocks}"])
        settle(self)
        self.shard, self.machine = need(self.shards_on(2), "node 2 has no shard")[0], self.processes(2)

    def suspend(self) -> None:
        """Its kernel takes no packets either, until `heal`."""
        signal_all(self.machine, signal.SIGSTOP)
        self.suspended_at = time.monotonic_ns()
        time.sleep(0.02)
        cut([2], [0, 1])

    def wake(self, clocks_have_run: bool) -> None:
        if not clocks_have_run:
            with open(self.clocks, "r+b") as file:
                file.write(struct.pack("q", time.monotonic_ns() - self.suspended_at))
        signal_all(self.machine, signal.SIGCONT)
