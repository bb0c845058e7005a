"""P58: damaged files are found, in about half an hour for each gigabyte, and are written again from memory. P52: a clean stop loses
nothing.

Trigger: with one copy, one sector of a shard's log becomes unreadable while the shard serves. It is the file's first. The scrub reads
the file again and again, finds nothing, and `status` stays healthy. After a clean restart the shard cannot be loaded.

`--control` makes it the second sector, which is found and repaired in seconds.
"""

import os

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, until
from rig.client import fast
from rig.cluster import Cluster, settle
from rig.disks import shim, size_of
from rig.loads import load_keys

BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char link[64], path[1024] = {0}, bad[1024] = {0}; long sector = atol(getenv("BAD_OFFSET"));
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 1023) > 0 && readlink(getenv("BAD_FILE"), bad, 1023) > 0 && !strcmp(path, bad) && at < sector + 4096 && at + (long)n > sector) {
        errno = EIO; return -1;
    }
    return syscall(SYS_pread64, fd, to, n, at);
}
"""
env = {**os.environ, "LD_PRELOAD": shim(BAD_SECTOR), "BAD_FILE": TMP + "/bad", "BAD_OFFSET": "4096" if CONTROL else "0"}
cluster = Cluster("cluster", "--shards", 1, "--workers", 1)
need(cluster.start(env=env), "the cluster did not start")
load_keys(fast(), 500, 100)
segment = max(cluster.files(), key=size_of)
say(f"a sector of {os.path.basename(segment)} goes bad; the file has {size_of(segment)} bytes")
os.symlink(os.path.realpath(segment), TMP + "/bad")

was_found = bool(until(lambda: cluster.log("could not be read back"), 25))
settle(cluster)
cluster.stop()
cluster.start(env=env, wait=10)
replies = fast().many([("GET", f"key:{n}") for n in range(500)])
kept = sum(isinstance(reply, bytes) for reply in replies)
forbid(None in replies or (kept < 500 and was_found and cluster.has_lost_a_shard()), "after a clean restart, committed keys are lost")
finish_timed(
    kept < 500,
    f"the damage was {'found' if was_found else 'not found in 25 s'}; after a clean restart {kept} of 500 committed keys can be read; "
    f"status says 'No copy has it': {cluster.has_lost_a_shard()}",
)
