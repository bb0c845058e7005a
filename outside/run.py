#!/usr/bin/env python3
"""Checks Tidemark from outside. Each shape runs in namespaces of its own, so this needs root. See README.md."""

import argparse
import importlib
import os
import pickle
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import goods
import letter
import pools
from check import LOSSLESS, NEEDLESS, Checker
from cluster import Cluster, Etcd, certify, sh
from crashes import Crashes
from faults import Faults
from mistakes import Mistakes
from record import Load, read_lists
from relays import CrowdFaults, RelayFaults
from shifts import Shifts

CALM_S = 5
SHAPES = {
    # The longest come first. `tls`, `lockers` and `goods` are not flags of `up`: the last two add sessions whose keys expire,
    # and sessions that trade and keep every type.
    "crowd": dict(shards=132, nodes=4, workers=132, copies=2, relay_above=128, etcd=Etcd.URLS, goods=True),
    "relays": dict(shards=30, nodes=5, workers=15, copies=2, relay_above=4, etcd=Etcd.URLS, lockers=8),
    "relays-one-copy": dict(shards=12, nodes=3, workers=9, copies=1, relay_above=4, tls=True, lockers=8),
    "forty-eight-workers": dict(shards=48, nodes=4, workers=48, copies=2, tls=True, lockers=8),
    "etcd": dict(shards=8, nodes=3, workers=3, copies=2, etcd=Etcd.URLS),
    "goods": dict(shards=12, nodes=3, workers=6, copies=2, etcd=Etcd.URLS, goods=True),
    "mirrors": dict(shards=12, nodes=4, workers=8, copies=2, mirrors=True, etcd=Etcd.URLS, goods=True, lockers=8),
    "process-per-shard": dict(shards=12, nodes=4, workers=12, copies=2, checkpoint_ms=20, port=7100),
    "five-nodes": dict(shards=16, nodes=5, workers=5, copies=2, checkpoint_ms=200, min_checkpoint_ms=200),
    "two-copies": dict(shards=12, nodes=3, workers=6, copies=2),
    # In the next three, shards shift between a node's workers at this load, and each gateway's threads share their connections.
    "goods-one-copy": dict(shards=16, nodes=2, workers=4, copies=1, balance_above=100, gateway_threads=8, goods=True),
    "shifts-two-copies": dict(shards=24, nodes=3, workers=9, copies=2, balance_above=100, gateway_threads=8, etcd=Etcd.URLS),
    "shifts": dict(shards=20, nodes=2, workers=6, copies=1, balance_above=100, gateway_threads=8),
    "one-copy": dict(shards=8, nodes=3, workers=3, copies=1, max_loss_ms=400, op_timeout_ms=1500),
    "one-node": dict(shards=8, nodes=1, workers=2, copies=1),
    # In these, only workers are harmed, and nothing may be lost.
    "crashes-one-copy": dict(shards=12, nodes=2, workers=4, copies=1, checkpoint_ms=200, min_checkpoint_ms=200, goods=True, lockers=8),
    "crashes-two-copies": dict(shards=12, nodes=3, workers=6, copies=2, goods=True, lockers=8),
    "crashes-etcd": dict(shards=24, nodes=4, workers=12, copies=2, checkpoint_ms=200, min_checkpoint_ms=200, relay_above=4, etcd=Etcd.URLS),
    "crashes-shifts": dict(shards=24, nodes=3, workers=9, copies=2, balance_above=100, gateway_threads=8),
    "mistakes-one-copy": dict(shards=8, nodes=3, workers=3, copies=1),
    "mistakes-two-copies": dict(shards=8, nodes=3, workers=6, copies=2),
}
# Mirrors are the default, so each shape that turns them off has a twin that keeps them. There a session loses work when
# a power cut takes an owner together with its mirror.
SHAPES |= {f"{name}-mirrors": dict(flags, mirrors=True) for name, flags in SHAPES.items()
           if flags["copies"] == 2 and "mirrors" not in flags and not name.startswith("crashes")}
# Faults that leave every gateway running and within its clients' reach.
SPARE_GATEWAYS = re.compile("kill_(worker|coordinator|during_.*|etcd_member)|freeze_.*|fill_disk|cut_(off_from_peers|one_.*)|lose_etcd_quorum")
# What a shape with each setting must show to have happened.
PROOFS = dict(balance_above=["shifts", "shifts in calm"], lockers=["locks that expired"], relay_above=["rollbacks for relays"],
              goods=["transactions replayed", "debits refused", "debits that outlived their credits"])
# Rules that take one case at a time, by the modules that hold them.
RULEBOOKS = {"letter": ["letter", "disks", "expiry", "guide", "ports", "tls"], "limits": ["limits", "upkeep"], "stops": ["stops"],
             "hosts": ["hosts"], "slowness": ["slowness"], "callers": ["callers"], "upgrades": ["upgrades"],
             "features": ["features.runs"]}


def record(cluster, faults, lockers, with_goods, options):
    """Calm, faults, calm. Then the lists are read, and read again after a last power cut."""
    first = cluster.start().wait_healthy()
    load = Load(cluster, options.seed, lockers=lockers, more=lambda load: pools.clients(load) + (goods.sessions(load) if with_goods else []))
    started, outages, is_lossless = time.monotonic(), [], isinstance(faults, Crashes)
    shifts = Shifts(load) if "balance_above" in cluster.flags else None
    time.sleep(CALM_S)
    # A drain is no fault.
    for undo in ([], ["--undo"]) if cluster.nodes > 1 else []:
        order = [cluster.binary, "drain", str(cluster.nodes - 1), "--dir", cluster.dir, *undo]
        done = subprocess.run(order, capture_output=True, text=True, timeout=60)
        # The second of two nodes is emptied, but must be told to keep running.
        must_stay = cluster.nodes == 2 and not undo
        assert (done.returncode, "holds no shard, but nothing commits" in done.stderr) == (must_stay, must_stay), done
        time.sleep(1)
    cluster.wait_healthy()
    calm = [(started, time.monotonic())]
    assert cluster.status()["worldline"] == first["worldline"], NEEDLESS
    for fault in (fault for _ in range(options.rounds) for fault in faults.deck()):
        if not re.search(options.faults, fault.__name__):
            continue
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {fault.__name__}", file=sys.stderr, flush=True)
        began = time.monotonic()
        fault()
        if not is_lossless and not SPARE_GATEWAYS.fullmatch(fault.__name__):
            outages.append((began, time.monotonic()))
        faults.counts["faults"] += 1
        time.sleep(faults.random.choice([0.1, 1, 2]))
    ended = time.monotonic()
    cluster.wait_healthy()
    faults.counts["ms until healthy"] = round(1000 * (time.monotonic() - ended))
    # A fault that has just ended may still be reported.
    time.sleep(2)
    last, started = cluster.wait_healthy(), time.monotonic()
    time.sleep(CALM_S)
    load.stop()
    lists, kept = read_lists(cluster), goods.read_goods(cluster, load.tags)
    calm.append((started, time.monotonic()))
    assert cluster.status()["worldline"] == last["worldline"], NEEDLESS
    if is_lossless:
        calm = [(0, time.monotonic())]
    faults.counts["commands that shared a connection"] = sum(connection.overlaps for connection in load.pool)
    if shifts:
        faults.counts["shifts"] = len(shifts.seen)
        faults.counts["shifts in calm"] = sum(start < at < end for at in shifts.seen for start, end in calm)
    faults.counts["rollbacks"] = last["worldline"] - first["worldline"]
    faults.power_off_everything()
    assert read_lists(cluster) == lists, "a power cut changed a cluster at rest"
    assert goods.read_goods(cluster, load.tags) == kept, "a power cut changed the goods of a cluster at rest"
    max_loss_s = cluster.flags.get("max_loss_ms", 1000) / 1000
    restored = [(began, *restore(cluster.binary, directory, load.tags)) for began, directory in faults.backups]
    backups = [(began, saved) for began, saved, _ in restored]
    return dict(sessions=load.sessions, lists=lists, statuses=load.statuses, calm=calm, max_loss_s=max_loss_s, backups=backups,
                lossless_from=calm[-1][0], outages=outages, op_timeout_s=cluster.flags.get("op_timeout_ms", 3000) / 1000,
                epoch=load.epoch, blames=faults.blames, goods=[kept, *(saved for _, _, saved in restored)])


def restore(binary, backup, tags):
    """The lists and goods that a backup gives to a new cluster of another shape."""
    fresh = Cluster(binary, f"{backup}-restored", shards=3, workers=1, port=9000)
    try:
        sh(binary, "restore", backup, "--dir", fresh.start().dir, stdout=sys.stderr, timeout=60)
        return read_lists(fresh, tags=tags), goods.read_goods(fresh, tags)
    finally:
        fresh.destroy()


def check_shape(shape, root, options):
    flags = dict(SHAPES[shape], on_crash=options.on_crash)
    lockers, keys = flags.pop("lockers", 0), certify(f"{root}/keys") if flags.pop("tls", False) else {}
    with_goods = flags.pop("goods", False)
    families = dict(crowd=CrowdFaults, crashes=Crashes, mistakes=Mistakes)
    kind = families.get(shape.split("-")[0], RelayFaults if "relay_above" in flags else Faults)
    if kind is Crashes:
        flags["on_crash"] = "recover"
    else:
        # The run must roll some session back, which mirrors seldom allow.
        flags.setdefault("mirrors", "false")
    cluster = Cluster(options.binary, f"{root}/cluster", **flags, **keys)
    faults = kind(cluster, root, f"{options.seed}/{shape}")
    try:
        history = record(cluster, faults, lockers, with_goods, options)
    finally:
        faults.close()
    checker = Checker(history)
    checker.counts += faults.counts
    if kind is Crashes:
        checker.require(not checker.counts["rollbacks"], LOSSLESS, "the world-line changed")
    checker.report()
    if checker.violations:
        with open(f"{root}/history.pickle", "wb") as file:
            pickle.dump(history, file)
    proofs = ["sessions rolled back", "RETRY answered", "disks that lost an unsynced write"]
    for setting, more in PROOFS.items():
        proofs += more if setting in SHAPES[shape] else []
    if flags["on_crash"] == "recover" and "relay_above" in flags:
        # A dead relay must then cost no rollback, which is checked instead.
        proofs.remove("rollbacks for relays")
    if kind is Crashes:
        proofs = ["workers killed", "paused workers replaced", "transactions that were too much work"]
        proofs += ["shifts"] if "balance_above" in flags else []
    proofs += ["fast DO answered", "durable DO answered", "DO repeated", "commands that shared a connection"]
    for proof in proofs:
        assert checker.counts[proof], f"the run proves little, with no {proof}"
    return not checker.violations


def inside(shape, root, options):
    sh("ip", "link", "set", "lo", "up")
    os.environ.update(XDG_STATE_HOME=f"{root}/state", OUTSIDE_SEED=str(options.seed), TIDEMARK_INIT="1")
    if shape in RULEBOOKS:
        for module in RULEBOOKS[shape]:
            importlib.import_module(module)
        return letter.check(options.binary, root, options.faults, RULEBOOKS[shape])
    return check_shape(shape, root, options)


def launch(shape, options):
    root = tempfile.mkdtemp(prefix=f"outside-{shape}-", dir=options.dir)
    command = ["unshare", "--net", "--mount", sys.executable, __file__, shape, f"--inside={root}",
               f"--binary={options.binary}", f"--seed={options.seed}", f"--rounds={options.rounds}",
               f"--faults={options.faults}", f"--on-crash={options.on_crash}"]
    started = time.monotonic()
    with open(f"{root}/faults.log", "w") as log:
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True)
    passed = done.returncode == 0
    print(f"== {shape}: {'passed' if passed else f'FAILED, see {root}'} ({time.monotonic() - started:.0f} s)\n{done.stdout}", flush=True)
    if passed:
        shutil.rmtree(root)
    return passed


def main():
    every = [*RULEBOOKS, *SHAPES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=every, help=f"of {', '.join(every)}; by default all")
    parser.add_argument("--binary", type=os.path.abspath, default=f"{sys.path[0]}/../target/release/tidemark")
    # This adds the upgrades from an earlier release. It is off because it needs that release's
    # binary. Give it after changing a format. No journal entry covers it, and no gain was measured.
    parser.add_argument("--old-binary", type=os.path.abspath, help="an earlier release, without which `upgrades` is left out")
    parser.add_argument("--dir", type=os.path.abspath, help="where the disks' images go")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each shape meets each fault")
    # This shortens a run to a few faults or rules, as in journal/40-outside-check.md. The gain was
    # not measured. It is off so that all are checked. Use it to repeat a failure.
    parser.add_argument("--faults", default="", help="only the faults, or rules, whose names match this pattern")
    # `rollback` makes each killed worker test a rollback (journal/108-the-outside-check-again.md).
    # No gain was measured. It is off as it is for `up`. A full check runs both modes.
    parser.add_argument("--on-crash", choices=["rollback", "recover"], default="recover", help="for the shapes; run both")
    parser.add_argument("--jobs", type=int, default=2, help="shapes at once; each wants about two cores")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.shapes).difference(every):
        parser.error(f"no such shape: {', '.join(unknown)}")
    if options.old_binary:
        os.environ["OLD_TIDEMARK"] = options.old_binary
    elif options.shapes is every:
        options.shapes = [shape for shape in every if shape != "upgrades"]
    elif "upgrades" in options.shapes and not options.inside:
        parser.error("`upgrades` needs --old-binary")
    if options.inside:
        try:
            return inside(options.shapes[0], options.inside, options)
        except Exception:
            traceback.print_exc(file=sys.stdout)
            return False
    # Rules run one at a time beside the shapes.
    with ThreadPoolExecutor(options.jobs) as shapes, ThreadPoolExecutor(1) as rules:
        runs = [(rules if shape in RULEBOOKS else shapes).submit(launch, shape, options) for shape in options.shapes]
    return all(run.result() for run in runs)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
