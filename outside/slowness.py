"""Links and disks that work, but slowly, and disks that the cluster fills by itself."""

import contextlib
import fcntl
import os
import random
import select
import struct
import time
from collections import deque
from multiprocessing import Process

from cluster import host, kill, sh, until
from fleet import Fleet, recorded
from hosts import confirms
from letter import rule, same
from resp import code

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# Preloaded, it gives a process's files on loop devices one queue, which takes 12 MB a second.
SLOW_DISK = """
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t moved = PTHREAD_COND_INITIALIZER;
static unsigned long next_ticket, serving;
static ssize_t delayed(int file, ssize_t written) {
    struct stat about;
    if (written <= 0 || fstat(file, &about) || major(about.st_dev) != 7) return written;
    for (ssize_t left = written; left > 0; left -= 1 << 18) {
        pthread_mutex_lock(&lock);
        for (unsigned long ticket = next_ticket++; ticket != serving;) pthread_cond_wait(&moved, &lock);
        pthread_mutex_unlock(&lock);
        usleep((left < 1 << 18 ? left : 1 << 18) / 12);
        pthread_mutex_lock(&lock);
        serving++;
        pthread_cond_broadcast(&moved);
        pthread_mutex_unlock(&lock);
    }
    return written;
}
ssize_t write(int file, const void *data, size_t length) { return delayed(file, syscall(SYS_write, file, data, length)); }
ssize_t pwrite64(int file, const void *data, size_t length, off64_t at) { return delayed(file, syscall(SYS_pwrite64, file, data, length, at)); }
ssize_t pwritev(int file, const struct iovec *parts, int count, off_t at) { return delayed(file, syscall(SYS_pwritev, file, parts, count, at, 0)); }
"""


def hold_packets(device, seconds):
    held = deque()
    while True:
        if select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(device, 1 << 16)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


@contextlib.contextmanager
def late(source, destinations, seconds):
    """Those packets go round through a device of ours, which loses none and keeps their order."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"late", TUN_WITHOUT_HEADER))
    holder = Process(target=hold_packets, args=(device, seconds), daemon=True)
    holder.start()
    os.close(device)
    for setting, value in [("all/route_localnet", 1), ("all/accept_local", 1), ("all/rp_filter", 0), ("late/rp_filter", 0)]:
        with open(f"/proc/sys/net/ipv4/conf/{setting}", "w") as file:
            file.write(str(value))
    batch = lambda lines: sh("ip", "-batch", "-", input="\n".join(lines) + "\n", text=True)
    rules = [f"pref 1 iif lo from {source} to {destination} lookup 1" for destination in destinations] + ["pref 2 lookup local"]
    batch(["link set late mtu 65535 txqueuelen 10000 up", "route add default dev late table 1",
           *(f"rule add {words}" for words in rules), "rule del pref 0"])
    try:
        yield
    finally:
        batch(["rule add pref 0 lookup local", *(f"rule del {words}" for words in rules)])
        time.sleep(2 * seconds)
        holder.kill()
        holder.join()


def slow_machine(cluster, pick):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 4, etcd=True, copies=2) as fleet, recorded(fleet.start(), "late"):
        slow = pick(fleet.status()["leader"])
        others = [node for node in range(4) if node != slow]
        with late(host(slow), map(host, others), 0.3):
            # Leases that were granted before the fault must have run out.
            time.sleep(3)
            for _ in range(5):
                until(lambda: confirms(fleet, others[0]), 30, "every shard to commit while one machine's packets are late")
                time.sleep(1)


@rule()
def every_shard_commits_while_a_machines_packets_are_late(cluster):
    slow_machine(cluster, lambda leader: 3)


@rule()
def every_shard_commits_while_the_leaders_packets_are_late(cluster):
    slow_machine(cluster, lambda leader: leader)


@rule()
def a_link_that_is_far_quicker_than_a_lease_costs_no_rollback(cluster):
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", 3, copies=2) as fleet, recorded(fleet.start(), "near", is_lossless=True):
        for node in range(3):
            with late(host(node), [host(other) for other in range(3) if other != node], 0.04):
                time.sleep(1)
                started = time.monotonic()
                assert confirms(fleet, node), "a write was not confirmed in time"
                assert time.monotonic() - started > 0.04, "no packet was late"
                time.sleep(2)


def slow_disks(cluster, nodes, copies):
    """Each large value keeps a disk busy for longer than `evict_stalled_ms`, and meets a worker's death or a stop."""
    cluster.stop()
    sh("cc", "-shared", "-fPIC", "-xc", "-o", shim := f"{cluster.dir}-slow.so", "-", input=SLOW_DISK, text=True)
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", nodes, copies=copies) as fleet:
        fleet.environment["LD_PRELOAD"], values = shim, {}

        def write(key):
            values[key] = random.randbytes(30_000_000).hex()
            # Requests are held back while a disk is behind, and may time out.
            until(lambda: fleet.connect().call("SET", key, values[key]) == "OK", 90, "a large write to be answered")
            return time.monotonic()

        with recorded(fleet.start(), "slow", is_lossless=True):
            workers = [p["pid"] for p in fleet.status()["processes"] if p["role"] == "worker"]
            written = write("killed")
            kill(workers)
            until(lambda: confirms(fleet, 0), 90, "commits")
            assert time.monotonic() - written > 4, "the disks were not slow"
            fleet.wait_healthy(90)
            write("stopped")
            fleet.stop()
            fleet.start().wait_healthy(90)
        same({key: fleet.connect().call("GET", key) == value for key, value in values.items()}, dict.fromkeys(values, True))


@rule()
def a_slow_disk_loses_nothing_with_one_copy(cluster):
    slow_disks(cluster, 1, 1)


@rule()
def slow_disks_lose_nothing_with_two_copies(cluster):
    slow_disks(cluster, 3, 2)


def small_disks(cluster, nodes, copies):
    """The data takes under half of each disk, and is written over until three disks' worth has passed. Then it outgrows them."""
    cluster.stop()
    with Fleet(cluster.binary, f"{cluster.dir}-fleet", nodes, copies=copies, shards=16, disk_bytes=160 << 20) as fleet:
        with recorded(fleet.start(), "small", is_lossless=True):
            c, value = fleet.connect(offset=5), lambda n: f"{n:8}" * 125_000
            for n in range(500):
                until(lambda: c.call("SET", f"large{n % 62}", value(n)) == "OK", 30, "room for a write that adds no data")
            for beyond in range(1000):
                if code(c.call("SET", f"beyond{beyond}", value(beyond))):
                    break
            assert beyond < 999, "the disks never filled"
            for n in range(beyond + 1):
                until(lambda: not code(c.call("DEL", f"beyond{n}")), 30, "a deletion on a full disk")
            until(lambda: confirms(fleet, 0, value(0)), 30, "writes to resume")
        fleet.power_off()
        fleet.start().wait_healthy()
        c = fleet.connect()
        same([n for n in range(500 - 62, 500) if c.call("GET", f"large{n % 62}") != value(n)], [])


@rule()
def a_small_disk_stays_in_service_with_one_copy(cluster):
    small_disks(cluster, 1, 1)


@rule()
def small_disks_stay_in_service_with_two_copies(cluster):
    small_disks(cluster, 3, 2)
