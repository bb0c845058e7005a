"""What the data cost to keep, and what failures cost the players."""

import os
import signal
import statistics
import threading
import time

import rig
from rates import MILLION, show

# A worker gives back spare memory after five idle seconds.
IDLE_S = 12
STRIKE_AFTER_S = 4
PROBE_EVERY_S = 0.005
PROBE_OTHERS_FOR_S = 3
FREEZE_S = 3


def show_memory(cluster, report):
    time.sleep(IDLE_S)
    busy, idle = max(report["memory_bytes"]), rig.usage(cluster.pids())[1]
    print(f"  bytes_per_player busy {busy / report['players']:.0f} idle {idle / report['players']:.0f}")


def footprint(seconds=180):
    """[SECONDS]  memory and disk under the main job, then restarts after kill -9 of everything"""
    with rig.tidemark() as cluster:
        report = rig.bench(cluster, seconds=seconds)
        show("footprint", report)
        ticks = sorted(moment["reply_p99_us"] for moment in report["timeline"])
        calm = sum(p99 < 1000 for p99 in ticks)
        print(f"  tick_p99_us median {statistics.median(ticks):.0f} worst {ticks[-1]} under_1_ms {calm}/{len(ticks)}")
        show_memory(cluster, report)
        snapshot = sum(max(sizes, default=0) for sizes in rig.file_bytes(cluster.directory, ".snap"))
        late = report["disk_bytes"][len(report["disk_bytes"]) // 2 :]
        print(
            f"  disk_gb most {max(report['disk_bytes']) / 1e9:.2f}",
            f"late_mean {statistics.mean(late) / 1e9:.2f} snapshot {snapshot / 1e9:.2f}",
        )
        for _ in range(3):
            cluster.kill()
            seconds = cluster.start()
            per_player = rig.usage(cluster.pids())[1] / report["players"]
            print(f"  restart_s {seconds:.2f} bytes_per_player {per_player:.0f}")


def redis_footprint(masters=16):
    """[MASTERS]  Redis's memory for the same players"""
    with rig.redis(masters) as cluster:
        report = rig.bench(cluster, rate=2 * MILLION, seconds=30)
        show("redis footprint", report)
        show_memory(cluster, report)


def probe(tag, answered_at, is_done):
    """Reads one shard through the gateway. Each read is a new session, with nothing to lose."""
    while not is_done():
        if rig.ask("EXISTS", f"probe:{{{tag}}}").startswith(b":"):
            answered_at.append(time.monotonic())
        time.sleep(PROBE_EVERY_S)


def strike(victim, bystanders, shards):
    """Kills a worker. Returns when, the longest wait at any bystander, and each victim's wait."""
    answers = {shard: [] for shard in victim["shards"] + bystanders}

    def watch(shard, is_done):
        thread = threading.Thread(target=probe, args=[rig.tag_on(shard, shards), answers[shard], is_done])
        thread.start()
        return thread

    until = time.monotonic() + PROBE_OTHERS_FOR_S
    probes = [watch(shard, lambda: time.monotonic() > until) for shard in bystanders]
    time.sleep(0.1)
    killed_at = time.monotonic()
    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(0.05)
    probes += [watch(shard, answers[shard].__len__) for shard in victim["shards"]]
    for thread in probes:
        thread.join()
    gaps = [b - a for shard in bystanders for a, b in zip(answers[shard], answers[shard][1:])]
    return killed_at, max(gaps), [answers[shard][0] - killed_at for shard in victim["shards"]]


def calm_after_s(timeline, since_s):
    """The time until five ticks in a row have a p99 under 1 ms, at a tenth of the mean rate or more."""
    least = statistics.mean(moment["ops_per_s"] for moment in timeline) / 10
    ticks = [moment for moment in timeline if moment["at_ms"] >= since_s * 1e3]
    is_calm = [tick["reply_p99_us"] < 1000 and tick["ops_per_s"] > least for tick in ticks]
    starts = (at for at in range(len(ticks) - 4) if all(is_calm[at : at + 5]))
    return next((ticks[at]["at_ms"] / 1e3 for at in starts), float("inf"))


def kill_under_load(cluster, workload, choose):
    """`choose` picks the victim from the workers at the last moment, since shards shift."""
    found = []

    def meanwhile(opened_at):
        time.sleep(STRIKE_AFTER_S)
        workers = cluster.workers()
        shards, victim = sum(len(worker["shards"]) for worker in workers), choose(workers)
        bystanders = [worker["shards"][0] for worker in workers if worker is not victim][:3]
        killed_at, *waits = strike(victim, bystanders, shards)
        found.extend([victim, killed_at - opened_at, *waits])

    report = rig.bench(cluster, workload, seconds=20, meanwhile=meanwhile)
    victim, killed_s, others_s, back_s = found
    before = [moment["reply_p99_us"] for moment in report["timeline"][: STRIKE_AFTER_S * 10]]
    calm_s = calm_after_s(report["timeline"], killed_s + max(back_s)) - killed_s
    print(
        f"  others_ms {others_s * 1e3:.0f} killed_s {min(back_s):.2f}..{max(back_s):.2f}",
        f"calm_s {calm_s:.1f} p99_before_us {statistics.median(before):.0f}",
        f"lost_ops {report['lost_ops']} rollbacks {report['rollbacks']}",
    )
    return report, victim


def kill(*victims):
    """[ordinary|board…]  kill -9 of a worker under the main job; `board` holds the largest board"""
    with rig.tidemark() as cluster:
        for which in victims or ("ordinary", "board") * 3:

            def choose(workers):
                board = rig.shard_of(0, sum(len(worker["shards"]) for worker in workers))
                fitting = [w for w in workers if (board in w["shards"]) == (which == "board")]
                return fitting[len(fitting) // 2]

            print(f"kill {which}:", end="")
            kill_under_load(cluster, "tidewater", choose)


def realms_on(shard_ids, cluster, report):
    shards = len(cluster.status()["shards"])
    return sorted({shard * len(report["realms"]) // shards for shard in shard_ids})


def realm_kill():
    """kill -9 of a worker under workloads/realms.toml: who loses what in a rollback"""
    with rig.tidemark("--on-crash", "rollback") as cluster:
        print("realm kill:", end="")
        report, victim = kill_under_load(cluster, "realms", lambda workers: workers[-1])
        print("  realms on the worker", realms_on(victim["shards"], cluster, report))
        print("  lost_ops by realm", *(realm["lost_ops"] for realm in report["realms"]))


def realm_freeze(nodes=4):
    """commit p99 of each realm, without and with one node's disk frozen for 3 s. Needs root"""
    with rig.tidemark("--nodes", nodes, prepare=rig.loop_disks(nodes)) as cluster:
        disk = f"{cluster.directory}/node-{nodes - 1}"

        def freeze(_opened_at):
            time.sleep(STRIKE_AFTER_S)
            rig.output("fsfreeze", "--freeze", disk)
            time.sleep(FREEZE_S)
            rig.output("fsfreeze", "--unfreeze", disk)

        for name, meanwhile in (("normal", None), ("frozen", freeze)):
            report = rig.bench(cluster, "realms", seconds=10, meanwhile=meanwhile)
            show(f"realms {name}", report)
            print("  commit_ms by realm", *(f"{realm['commit_ms']['p99']:.0f}" for realm in report["realms"]))
        there = [shard["id"] for shard in cluster.status()["shards"] if shard["node"] == nodes - 1]
        print("  realms on the disk", realms_on(there, cluster, report))


def stall(workload="tidewater", shards=40, seconds=30, nodes=4):
    """[WORKLOAD SHARDS SECONDS]  memory while one node's disk is frozen, with one copy. Needs root"""
    flags = ("--nodes", nodes, "--workers", 2 * nodes, "--shards", shards, "--copies", 1, "--evict-stalled-ms", 0)
    with rig.tidemark(*flags, prepare=rig.loop_disks(nodes)) as cluster:
        disk, pids = f"{cluster.directory}/node-{nodes - 1}", cluster.pids()

        def look(when):
            most = max(shard["uncommitted_bytes"] for shard in cluster.status()["shards"])
            print(f"  {when}: most_uncommitted_mb {most / 1e6:.1f} memory_gb {rig.usage(pids)[1] / 1e9:.2f}")

        def freeze(_opened_at):
            time.sleep(STRIKE_AFTER_S)
            look("before")
            rig.output("fsfreeze", "--freeze", disk)
            frozen_at = time.monotonic()
            try:
                for after_s in (seconds / 10, seconds / 3, seconds):
                    time.sleep(max(0, frozen_at + after_s - time.monotonic()))
                    look(f"after {after_s:g} s")
            finally:
                rig.output("fsfreeze", "--unfreeze", disk)

        report = rig.bench(cluster, workload, seconds=seconds + 10, meanwhile=freeze)
        show(f"stall {workload}", report)
        print(f"  lost_ops {report['lost_ops']}")
