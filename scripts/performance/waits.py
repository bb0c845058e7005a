"""How long a session waits for its commit, and what hastening it costs."""

import socket
import time
from pathlib import Path

import rig


def measure_waits(count, pause_s):
    """Milliseconds from sending a write and its SESSION WAIT to the second reply, in order."""
    times = []
    with socket.create_connection(("127.0.0.1", rig.PORT), rig.PATIENCE_S) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        replies = link.makefile("rb")
        link.sendall(rig.encode("SESSION", "BEGIN"))
        replies.readline()
        for number in range(1, count + 1):
            time.sleep(pause_s)
            began = time.perf_counter()
            link.sendall(rig.encode("SET", f"wait:{number}", 1) + rig.encode("SESSION", "WAIT", 60_000))
            if (answer := (replies.readline(), replies.readline())) != (b"+OK\r\n", b":%d\r\n" % number):
                raise RuntimeError(f"write {number} got {answer}")
            times.append(1000 * (time.perf_counter() - began))
    return sorted(times)


def quiet_wait(count=500, *flags):
    """[COUNT FLAG…]  one client's write and SESSION WAIT on an idle cluster, back to back and 10 ms apart"""
    with rig.tidemark(*flags):
        for pause_ms in (0, 10):
            times = measure_waits(count, pause_ms / 1000)
            p50, p99 = (times[int(share * count)] for share in (0.5, 0.99))
            print(f"quiet wait, {pause_ms} ms apart: p50 {p50:.1f}, p99 {p99:.1f}, worst {times[-1]:.1f} ms")


def disk_counts():
    """Bytes written, writes and cache flushes so far, on the disk that has written most."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return max((int(row[9]) * 512, int(row[7]), int(row[18])) for row in rows)


def busy_wait(millions=6, seconds=8, *flags):
    """[MILLIONS SECONDS FLAG…]  the main job's purchases, with versions, bytes and syncs; 0 is the peak"""
    with rig.tidemark(*flags) as cluster:
        rates = []

        def count(_):
            def totals():
                return max(shard["version"] for shard in cluster.status()["shards"]), *disk_counts(), time.monotonic()

            before = totals()
            time.sleep(seconds - 1)
            *counts, span_s = (then - first for first, then in zip(before, totals()))
            rates.extend(count / span_s for count in counts)

        report = rig.bench(cluster, rate=millions * 1e6, seconds=seconds, meanwhile=count)
    (versions, written, writes, flushes), wait = rates, report["purchase_wait_ms"]
    print(
        f"{report['ops_per_s'] / 1e6:.2f}M/s purchase_ms {wait['p50']:.1f}/{wait['p99']:.1f}",
        f"reply_p99_us {report['reply_us']['p99']} cores {report['server_cores']:.1f}; each second:",
        f"{versions:.0f} versions, {written / 1e6:.0f} MB, {writes:.0f} writes, {flushes:.0f} flushes",
    )
