"""P1: what is committed survives, on a disk that keeps what it has synced. P52: a clean stop loses nothing.

Trigger: with one copy, one write lands on a bad sector. Its sync fails, and that sector cannot be read afterwards. The disk keeps every
byte that it ever synced. The worker writes the block again in a new file, and goes on confirming writes. `status` is healthy, and
nothing is logged. If the worker restarts before the scrub or a compaction gets there, which takes up to half an hour a gigabyte, the
shard cannot be loaded, and `status` says that no copy has it.

`--control` fails the same sync, and leaves the sector readable.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, no_scene, say
from rig.client import count_kept, durable, fast
from rig.cluster import Cluster, settle
from rig.disks import shim
from rig.loads import load_keys

BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_the_file(int fd) {
    char link[64], path[1024] = {0}, bad[1024] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 1023) > 0 && readlink(getenv("BAD_FILE"), bad, 1023) > 0 && !strcmp(path, bad);
}
int fdatasync(int fd) {  /* fails once, and notes the last sector that was written */
    char offset[32]; struct stat s;
    if (is_the_file(fd) && !fstat(fd, &s)) {
        sprintf(offset, "%ld", s.st_size - 4096);
        if (!symlink(offset, getenv("BAD_OFFSET"))) { errno = EIO; return -1; }
    }
    return syscall(SYS_fdatasync, fd);
}
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char offset[32] = {0};
    if (getenv("IS_UNREADABLE") && is_the_file(fd) && readlink(getenv("BAD_OFFSET"), offset, 31) > 0 && at < atol(offset) + 4096 && at + (long)n > atol(offset)) {
        errno = EIO; return -1;
    }
    return syscall(SYS_pread64, fd, to, n, at);
}
"""
env = {
    **os.environ,
    "LD_PRELOAD": shim(BAD_SECTOR),
    "BAD_FILE": TMP + "/bad",
    "BAD_OFFSET": TMP + "/offset",
    **({} if CONTROL else {"IS_UNREADABLE": "1"}),
}
cluster = Cluster("cluster", "--shards", 1, "--workers", 1)
need(cluster.start(env=env), "the cluster did not start")
load_keys(fast(), 3000, 10_000)
time.sleep(8)  # until compaction has ended
client = durable(0)


def write(numbers):
    return {client("SET", f"key:{n}", n) for n in numbers} == {"OK"}


assert write(range(50))
os.symlink(os.path.realpath(cluster.files()[-1]), TMP + "/bad")
if not write(range(50, 100)) or not os.path.islink(TMP + "/offset"):
    no_scene("no sync failed, or a write did")

time.sleep(8)
settle(cluster)
say(f"one sync has failed; the cluster is healthy, and has logged {len(cluster.log('WARN', 'ERROR'))} warnings")
cluster.stop()
cluster.start(env=env, wait=10)
kept = count_kept(fast().many([("EXISTS", f"key:{n}") for n in range(3000)]), 1)
forbid(kept < 3000 and cluster.has_lost_a_shard(), "after a clean restart, no copy has the shard")
finish_timed(kept < 3000, f"after a clean restart {kept} of 3000 committed keys can be read")
