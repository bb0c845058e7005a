"""Guards against this: the contract: "No reply or commit waits for the archive", which gets a gap "if disks need the room". operations.md: the size of a disk.

Trigger: a numbered database of 400 MB, on a disk of the recommended size, gets an archive whose store is slow. The archiver opens all of
that shard's files for a snapshot, and keeps them open while it waits for the uploads. Compaction replaces them and they are deleted, but
their room does not come back. So writes time out until that snapshot has been uploaded.

`--control` leaves the store fast.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, need, say
from rig.client import fast, is_refused
from rig.cluster import Fleet
from rig.disks import shim
from rig.processes import sh

SLOW_STORE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *from, size_t n) {  /* 250 kB a second for each upload */
    struct stat s;
    if (!fstat(fd, &s) && s.st_dev == atol(getenv("STORE_DEVICE"))) usleep(4 * (n = n < 100000 ? n : 100000));
    return syscall(SYS_write, fd, from, n);
}
"""
KEYS, VALUE = 3600, os.urandom(114_000)
fleet, store = Fleet("cluster", 1, shards=8, workers=1), TMP + "/store"
sh(f"mkdir {store} {fleet.dir}/0 && mount -t tmpfs tmpfs {store} && mount -t tmpfs -o size=1220m tmpfs {fleet.dir}/0")
need(fleet.start().healthy(60), "the cluster did not start")
client = fast()
client("SELECT", 1)
for first in range(0, KEYS + KEYS // 4, 10):  # A quarter are written twice, so the log is not at its shortest.
    need(set(client.many([("SET", f"key:{n % KEYS}", VALUE) for n in range(first, first + 10)])) == {"OK"}, "could not load the data")
time.sleep(0.5)
data_mib = sum(it["memory_bytes"] for it in fleet.status()["shards"]) / 2**20
need(3 * data_mib + 32 <= 1220, f"the disk is less than is recommended for {data_mib} MiB")
fleet.stop()
fleet.settings["archive"] = store + "/archive"
fleet.start(wrapper=[] if CONTROL else ["env", "LD_PRELOAD=" + shim(SLOW_STORE), f"STORE_DEVICE={os.stat(store).st_dev}"])
need(fleet.healthy(60), "the cluster did not start again")
time.sleep(3)

client, began, written = fast(), time.time(), 0
client("SELECT", 1)
written_at, reply = began, "OK"
while time.time() - written_at <= 30 and (time.time() - began < 45 or is_refused(reply)):
    reply = client.many([("SET", f"key:{(written + n) % KEYS}", VALUE) for n in range(5)])[-1]
    if not is_refused(reply):
        written, written_at = written + 5, time.time()
    time.sleep(0.03)
say(sh(f"df -m --output=used,avail {fleet.dir}/0 | tail -1; du -sm {fleet.dir}/0").split()[:3], "MiB: used, free, and in files")
finish_timed(time.time() - written_at > 30, f"after {written * len(VALUE) >> 20} MiB, the last write was taken {time.time() - written_at:.0f} s ago: {reply}")
