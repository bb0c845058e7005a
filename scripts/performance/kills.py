"""What the death of a worker costs the players, and what it costs to be ready for one."""

import contextlib
import ctypes
import os
import random
import signal
import statistics
import threading
import time
from pathlib import Path

import rig

FIRST_STRIKE_S = 2
STRIKE_EVERY_S = 3
# Three nodes then share one disk, and a cluster takes longer to be healthy again.
STRIKE_WITH_COPIES_EVERY_S = 8
WATCH_FOR_S = 2
TICK_S = 0.1
PROBE_EVERY_S = 0.005
SEVERAL = 4
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


@contextlib.contextmanager
def signalled(pids, sent=signal.SIGKILL):
    for pid in pids:
        os.kill(pid, sent)
    yield


@contextlib.contextmanager
def hung(pids):
    """Holds each event loop as a debugger would, while the worker's other threads run on."""
    for pid in pids:
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            if ctypes.CDLL(None).ptrace(request, pid, None, None):
                raise PermissionError(f"cannot trace process {pid}")
    yield
    for pid in pids:
        while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
            pass


@contextlib.contextmanager
def out_of_memory(pids):
    """Moves the workers to a control group that allows no memory, so that the kernel kills them."""
    root = Path("/sys/fs/cgroup")
    parent, limit = (root / "memory", "memory.limit_in_bytes") if (root / "memory").is_dir() else (root, "memory.max")
    group = parent / f"tidemark-{os.getpid()}"
    group.mkdir()
    try:
        (group / limit).write_text("4096")
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        rig.wait_until(lambda: not (group / "cgroup.procs").read_text(), "the kernel to kill them")
        group.rmdir()


FAULTS = {
    "ordinary": signalled,
    "board": signalled,
    "several": signalled,
    "paused": lambda pids: signalled(pids, signal.SIGSTOP),
    "hung": hung,
    "memory": out_of_memory,
}


def probe(tag, answered_at, is_done):
    """Reads one shard through the gateway. Each read is a new session, with nothing to lose."""
    while not is_done():
        if rig.ask("EXISTS", f"probe:{{{tag}}}").startswith(b":"):
            answered_at.append(time.monotonic())
        time.sleep(PROBE_EVERY_S)


def strike(fault, victims, bystanders, shards):
    """Returns when it struck, the longest wait at any bystander, and each of the victims' shards' waits."""
    struck, pids = [shard for it in victims for shard in it["shards"]], [it["pid"] for it in victims]
    answers = {shard: [] for shard in struck + bystanders}
    tags = {shard: rig.tag_on(shard, shards) for shard in answers}

    def watch(shard, is_done):
        thread = threading.Thread(target=probe, args=[tags[shard], answers[shard], is_done])
        thread.start()
        return thread

    until = time.monotonic() + WATCH_FOR_S
    probes = [watch(shard, lambda: time.monotonic() > until) for shard in bystanders]
    time.sleep(0.1)
    struck_at = time.monotonic()
    with fault(pids):
        rig.wait_until(lambda: all(rig.stat_fields(pid)[:1] in ([], ["Z"]) for pid in pids), "their end")
        probes += [watch(shard, answers[shard].__len__) for shard in struck]
        for thread in probes:
            thread.join()
    gaps = [b - a for shard in bystanders for a, b in zip(answers[shard], answers[shard][1:])]
    return struck_at, max(gaps), [answers[shard][0] - struck_at for shard in struck]


def calm_after_s(timeline, since_s):
    """The time until five ticks in a row have a p99 under 1 ms, at a tenth of the mean rate or more."""
    least = statistics.mean(moment["ops_per_s"] for moment in timeline) / 10
    ticks = [moment for moment in timeline if moment["at_ms"] >= since_s * 1e3]
    is_calm = [tick["reply_p99_us"] < 1000 and tick["ops_per_s"] > least for tick in ticks]
    starts = (at for at in range(len(ticks) - 4) if all(is_calm[at : at + 5]))
    return next((ticks[at]["at_ms"] / 1e3 for at in starts), float("inf"))


def choose_victims(name, workers, shards):
    board = rig.shard_of(0, shards)
    fitting = [it for it in workers if it["shards"] and (board in it["shards"]) == (name == "board")]
    return random.sample(fitting, SEVERAL if name == "several" else 1)


def show_strike(timeline, name, struck_s, others_s, back_s):
    def ticks(from_s, to_s):
        """Those that end in this span of time since the strike."""
        return [it for it in timeline if from_s < it["at_ms"] / 1e3 + TICK_S - struck_s <= to_s]

    if not ticks(-1, 0) or not ticks(0, WATCH_FOR_S):
        return print(f"kill {name}: after the run had ended, since an earlier one took too long")
    # Until the first shard is back, every answer is another shard's.
    others_us = [it["reply_p99_us"] for it in ticks(0, min(back_s) - 4 * PROBE_EVERY_S)]
    print(
        f"kill {name}: back_s {min(back_s):.2f}..{max(back_s):.2f} others_gap_ms {others_s * 1e3:.0f}",
        f"p99_us before {statistics.median(it['reply_p99_us'] for it in ticks(-1, 0)):.0f}",
        f"meanwhile {'/'.join(f'{it:.0f}' for it in others_us)}",
        f"calm_s {calm_after_s(timeline, struck_s + max(back_s)) - struck_s:.1f}",
        f"commit_p99_ms {max(it['commit_p99_ms'] for it in ticks(0, WATCH_FOR_S)):.0f}",
    )


def strike_under_load(cluster, workload, names, every_s=STRIKE_EVERY_S):
    """Deals the faults in turn, during one run. Returns its report, and the last victims."""
    strikes, victims = [], []

    def meanwhile(opened_at):
        for nth, name in enumerate(names):
            time.sleep(max(0, opened_at + FIRST_STRIKE_S + nth * every_s - time.monotonic()))
            workers = cluster.workers()
            shards = sum(len(worker["shards"]) for worker in workers)
            victims[:] = choose_victims(name, workers, shards)
            bystanders = [it["shards"][0] for it in workers if it["shards"] and it not in victims][:3]
            struck_at, *waits = strike(FAULTS[name], victims, bystanders, shards)
            strikes.append((name, struck_at - opened_at, *waits))

    report = rig.bench(cluster, workload, seconds=FIRST_STRIKE_S + len(names) * every_s, meanwhile=meanwhile)
    for it in strikes:
        show_strike(report["timeline"], *it)
    print(f"  commit_p99_ms {report['commit_ms']['p99']:.0f} lost_ops {report['lost_ops']} rollbacks {report['rollbacks']}")
    return report, victims


def kill(*faults):
    """[ordinary|board|several|paused|hung|memory…]  workers die under the main job, up to 39 times; the last two need root"""
    with rig.tidemark() as cluster:
        strike_under_load(cluster, "tidewater", faults or [*FAULTS] * 3)


def kill_with_copies(*faults):
    """[FAULT…]  the same with three nodes and two copies"""
    with rig.tidemark("--nodes", 3, "--workers", 15, "--copies", 2) as cluster:
        strike_under_load(cluster, "tidewater", faults or FAULTS, STRIKE_WITH_COPIES_EVERY_S)


def recovery_cost(rounds=3):
    """[ROUNDS]  the highest rate and the memory with each `--on-crash`, alternately"""
    for mode in ("recover", "rollback") * rounds:
        with rig.tidemark("--on-crash", mode) as cluster:
            report = rig.bench(cluster, rate=0)
            print(
                f"on-crash {mode}: {report['ops_per_s'] / 1e6:.2f}M/s server_cores {report['server_cores']:.1f}",
                f"bytes_per_player {max(report['memory_bytes']) / report['players']:.1f}",
            )
