"""What the data cost to keep, and what failures cost the players."""

import statistics
import time

import kills
import rig
from rates import MILLION, show

# A worker gives back spare memory after five idle seconds.
IDLE_S = 12
STRIKE_AFTER_S = 4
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


def realms_on(shard_ids, cluster, report):
    shards = len(cluster.status()["shards"])
    return sorted({shard * len(report["realms"]) // shards for shard in shard_ids})


def realm_kill():
    """kill -9 of a worker under workloads/realms.toml: who loses what in a rollback"""
    with rig.tidemark("--on-crash", "rollback") as cluster:
        report, [victim] = kills.strike_under_load(cluster, "realms", ["ordinary"])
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
