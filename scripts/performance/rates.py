"""Rate and reply time under `tidemark bench`, for Tidemark, its baseline, Redis and a bare echo."""

import os
import subprocess
import time

import rig

MILLION = 1e6
# The shape of the echo and of Redis, unless another is asked for.
WORKERS = max(1, len(os.sched_getaffinity(0)) // 2)
THREADS = max(1, (len(os.sched_getaffinity(0)) + 1) // 3)


def show(label, report):
    reply, rate = report["reply_us"], report["ops_per_s"]
    print(
        f"{label}: {rate / MILLION:.2f}M/s reply_us {reply['p50']}/{reply['p99']}/{reply['p999']}",
        f"commit_ms {report['commit_ms']['p99']:.0f} cores {report['server_cores']:.1f}",
        f"memory_gb {max(report['memory_bytes']) / 1e9:.2f}",
        *(f"{name} {report[name]}" for name in ("errors", "rollbacks") if report[name]),
    )


def offered(millions):
    return f"at {millions:g}M" if millions else "at peak"


def sweep(*rates):
    """[MILLIONS…]  the main job at each rate, on one cluster; 0 is as fast as it goes"""
    with rig.tidemark() as cluster:
        for rate in rates or (1, 2, 4, 6, 8, 10, 12, 0):
            show(f"tidemark {offered(rate)}", rig.bench(cluster, rate=rate * MILLION))


def baseline(binary):
    """BINARY  an older build and this one in turn, three times, at 6M/s and at peak"""
    for _ in range(3):
        for name, build in (("old", binary), ("new", rig.TIDEMARK)):
            with rig.tidemark(binary=build) as cluster:
                for rate in (6, 0):
                    show(f"{name} {offered(rate)}", rig.bench(cluster, rate=rate * MILLION))


def peaks(seconds: float = 6) -> None:
    """[SECONDS]  the main job at 6M/s, and then each client's peak"""
    with rig.tidemark() as cluster:
        for client, rate in (("reactor", 6), ("reactor", 0), ("async", 0), ("resp", 0)):
            report = rig.bench(cluster, rate=rate * MILLION, seconds=seconds, flags=["--client", client])
            show(f"{client} {offered(rate)}", report)


def without(rate=8):
    """[MILLIONS]  this build as it is, without shifts, and without couriers, in turn, three times"""
    ways = (
        ("as it is", [], []),
        ("without shifts", ["--balance-above", 0], []),
        ("without couriers", [], ["--couriers", 0]),
    )
    for _ in range(3):
        for name, up_flags, flags in ways:
            with rig.tidemark(*up_flags) as cluster:
                show(f"{name} {offered(rate)}", rig.bench(cluster, rate=rate * MILLION, flags=flags))


def redis(masters=WORKERS, threads=THREADS, fsync="everysec", *rates):
    """[MASTERS THREADS everysec|always MILLIONS…]  the same against Redis Cluster"""
    with rig.redis(masters, fsync) as cluster:
        for rate in rates or (0.25, 0.5, 1, 1.5, 2, 3, 0):
            report = rig.bench(cluster, rate=rate * MILLION, flags=["--threads", threads])
            show(f"redis {masters}+{threads} {fsync} {offered(rate)}", report)


def echo(*rates):
    """[MILLIONS…]  the floor: workers that only echo. Needs FANOUT, the path of fanout.cpp"""
    # FANOUT adds the echo, which shows the machine's own floor for reply times
    # (journal/39-the-first-measurements.md). It has no gain to measure. It is off because that
    # program is not in this repository. Set it if you have the source.
    if "FANOUT" not in os.environ:
        return print("echo: skipped, since FANOUT is not set")
    with rig.scratch() as work:
        fanout, seconds = f"{work}/fanout", 3
        rig.output("g++", "-O2", "-std=c++20", "-pthread", os.environ["FANOUT"], "-o", fanout)
        for rate in rates or (6,):
            place = ["127.0.0.1", str(rig.PORT), str(WORKERS)]
            with subprocess.Popen([fanout, "serve", *place, str(seconds + 3)]):
                time.sleep(0.3)
                said = rig.output(fanout, "load", *place, THREADS, rate * MILLION * rig.SCALE, seconds)
            print(f"echo {offered(rate)}: reply_us", "/".join(said.split()[-5::2]))


def workloads(*names):
    """[NAME…]  the other workloads, each at its own rate on a fresh cluster"""
    others = sorted(file.stem for file in rig.ROOT.glob("workloads/*.toml") if file.stem != "tidewater")
    for name in names or others:
        with rig.tidemark() as cluster:
            show(name, rig.bench(cluster, name, seconds=20))


def orders(seconds=8):
    """[SECONDS]  CHAIN ONCE with two copies and no tokens: at its rate, at its peak, and on one connection"""
    for client, rate, threads in ("cluster", 0.3, 0), ("resp", 0.3, 0), ("cluster", 0, 0), ("resp", 0.02, 1), ("resp", 0, 1):
        flags = ["--client", client, *(["--threads", threads] if threads else [])]
        with rig.tidemark(*rig.shape(2)) as cluster:
            report = rig.bench(cluster, "orders", rate=rate * MILLION, seconds=seconds, flags=flags)
        show(f"{client} {offered(rate)}{' on one connection' * threads}", report)


def overload(rate=30):
    """[MILLIONS]  far more than can be served: the rate and the memory, in fifths of the run"""
    with rig.tidemark() as cluster:
        report = rig.bench(cluster, rate=rate * MILLION, seconds=30)
    show(f"overload {offered(rate)}", report)
    rates = [moment["ops_per_s"] / MILLION for moment in report["timeline"]]
    print("  M/s", *(f"{sum(part) / len(part):.2f}" for part in fifths(rates)))
    print("  memory_gb", *(f"{max(part) / 1e9:.2f}" for part in fifths(report["memory_bytes"])))


def fifths(values):
    return [values[i * len(values) // 5 : (i + 1) * len(values) // 5] for i in range(5)]


def layout(workers=128, *rates):
    """[WORKERS MILLIONS…]  the main job on another number of workers"""
    with rig.tidemark("--workers", workers) as cluster:
        for rate in rates or (1, 0):
            show(f"{workers} workers {offered(rate)}", rig.bench(cluster, rate=rate * MILLION))


def tls():
    """the main job with TLS on every link"""
    with rig.scratch() as work, rig.tidemark(*rig.certificates(work)[1]) as cluster:
        for rate in (6, 0):
            show(f"tls {offered(rate)}", rig.bench(cluster, rate=rate * MILLION))
