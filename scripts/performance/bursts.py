"""Large values at rates near the disk's own, and what they do to small requests."""

import contextlib
import mmap
import os
import selectors
import shutil
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context

import rig
import waits

# What each of these workloads writes to the log between bursts at its own rate, padding included.
LOGGED_BYTES_PER_S = 470e6
PROBE_THREADS = 4
SMALL_EVERY_S = 0.002
MAX_CONNECTIONS = 500


def disk_bytes_per_s(seconds=10):
    """Appends with direct, synced writes of 4 MiB. Only the last part counts, by when a cache has filled."""
    with rig.scratch() as work, mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE) as buffer:
        buffer.madvise(mmap.MADV_HUGEPAGE)
        buffer.write(os.urandom(len(buffer)))
        most_writes, began, ends = shutil.disk_usage(work).free // 2 // len(buffer), time.monotonic(), []

        def append(number):
            with open(os.open(f"{work}/{number}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC), "wb", 0) as file:
                while time.monotonic() < began + seconds and len(ends) < most_writes:
                    file.write(buffer)
                    ends.append(time.monotonic() - began)

        with ThreadPoolExecutor(PROBE_THREADS) as threads:
            list(threads.map(append, range(PROBE_THREADS)))
        part_s = max(ends) / 10
        speeds = [sum(n * part_s < end <= (n + 1) * part_s for end in ends) * len(buffer) / part_s for n in range(10)]
    os.sync()
    print(f"disk, MB/s in each {part_s:.1f} s:", *(f"{speed / 1e6:.0f}" for speed in speeds))
    return statistics.mean(speeds[6:])


def small_writes(until):
    """The milliseconds from when each small write was due to its reply, in order.

    One is due every 2 ms, and goes by the connection that was answered last. If all are waiting, it
    gets a new one, so that a slow reply does not count against the writes after it.
    """
    times, idle, sent, due = [], [], 0, time.monotonic()
    with selectors.DefaultSelector() as waiting, contextlib.ExitStack() as links:
        while (is_sending := due < until) or waiting.get_map():
            may_send = is_sending and len(waiting.get_map()) < MAX_CONNECTIONS
            if may_send and due <= time.monotonic():
                link = idle.pop() if idle else links.enter_context(connect())
                link.sendall(rig.encode("SET", f"small:{sent}", 1))
                waiting.register(link, selectors.EVENT_READ, due)
                sent, due = sent + 1, due + SMALL_EVERY_S
            for key, _ in waiting.select(max(0, due - time.monotonic()) if may_send else 1):
                waiting.unregister(key.fileobj)
                # An error is a timeout, which is counted as the wait that it was. It halts its session.
                if key.fileobj.recv(4096) == b"+OK\r\n":
                    idle.append(key.fileobj)
                else:
                    key.fileobj.close()
                times.append(1000 * (time.monotonic() - key.data))
    return sorted(times)


def connect():
    return socket.create_connection(("127.0.0.1", rig.PORT), rig.PATIENCE_S)


def bursts(share=0.5, seconds=12, workload="big-bursts", disk_mb_per_s=0, *flags):
    """[SHARE SECONDS WORKLOAD MB/S FLAG…]  large values, logged at a share of the disk's speed between bursts"""
    disk = disk_mb_per_s * 1e6 or disk_bytes_per_s()
    # The rate follows the disk, so here SCALE shrinks only the players.
    rate = rig.setting("rate", workload) * share * disk / LOGGED_BYTES_PER_S / rig.SCALE
    small, counts = [], []

    def probe(opens_at):
        before = waits.disk_counts()[0]
        small.extend(bystander.submit(small_writes, opens_at + seconds).result())
        counts.append((waits.disk_counts()[0] - before) / seconds)

    # It has a process of its own, so that it does not wait for this one's other threads.
    with ProcessPoolExecutor(1, get_context("spawn")) as bystander, rig.tidemark(*flags) as cluster:
        bystander.submit(int).result()
        report = rig.bench(cluster, workload, rate, seconds, meanwhile=probe)
        data = sum(shard["memory_bytes"] for shard in cluster.status()["shards"])
    reply, commit = report["reply_us"], report["commit_ms"]
    print(
        f"{workload} at {share} of {disk / 1e6:.0f} MB/s:",
        f"{report['ops_per_s'] / 1e6:.2f} of {report['offered_ops_per_s'] / 1e6:.2f}M/s, wrote {counts[0] / 1e6:.0f} MB/s,",
        f"files {max(report['disk_bytes']) / 1e9:.1f} GB for {data / 1e9:.1f};",
        f"reply p99/max {reply['p99'] / 1e3:.1f}/{reply['max'] / 1e3:.0f},",
        f"commit p99/max {commit['p99']:.0f}/{commit['max']:.0f},",
        f"small p99/max {small[len(small) * 99 // 100]:.1f}/{small[-1]:.0f} ms",
    )
