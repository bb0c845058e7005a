"""What one slow machine costs the others. It needs root, and runs in a network namespace of its own."""

import collections
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from pathlib import Path

import rig

NODES, SLOW_NODE = 6, 3
SLOW_IP = f"127.0.0.{10 + SLOW_NODE}"
STRIKE_AFTER_S, SLOW_FOR_S = 2, 9
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001


def ip(*commands):
    for command in commands:
        rig.output("ip", *command.split())


def carry(device, delay_s):
    held = collections.deque()
    while True:
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])
        if select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + delay_s, os.read(device, 65535)))


@contextlib.contextmanager
def delay(_cluster, ms):
    """What the node sends is routed through a TUN device, since a kernel may lack netem."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"late", IFF_TUN_NO_PI))
    for setting, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
        for name in ("late", "all"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/{setting}").write_text(value)
    carrier = multiprocessing.Process(target=carry, args=(device, ms / 1000), daemon=True)
    carrier.start()
    ip("link set late up mtu 65535 txqueuelen 30000", "route add default dev late table 100")
    ip("rule add pref 3 lookup local", f"rule add pref 1 from {SLOW_IP} to {SLOW_IP} lookup local")
    ip(f"rule add pref 2 from {SLOW_IP} iif lo lookup 100", "rule del pref 0")
    yield
    ip("rule add pref 0 lookup local", "rule del pref 1", "rule del pref 2", "rule del pref 3")
    time.sleep(ms / 1000)
    carrier.kill()
    os.close(device)


@contextlib.contextmanager
def loss(_cluster, percent):
    rules = [f"ip {end} {SLOW_IP} numgen random mod 100 < {percent} drop" for end in ("saddr", "daddr")]
    chain = f"chain slow {{ type filter hook input priority 0; {'; '.join(rules)}; }}"
    rig.output("nft", f"table ip slow {{ {chain}; }}")
    yield
    rig.output("nft", "delete table ip slow")


@contextlib.contextmanager
def busy(cluster, loops):
    """The node's processes share one core with so many loops that never sleep."""
    cores = sorted(os.sched_getaffinity(0))
    pids = [process["pid"] for process in cluster.status()["processes"] if process["node"] == SLOW_NODE]

    def confine(allowed):
        for pid in pids:
            rig.output("taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, allowed)), pid)

    spin = ["taskset", "--cpu-list", str(cores[-1]), "sh", "-c", "while :; do :; done"]
    spinners = [subprocess.Popen(spin) for _ in range(loops)]
    confine(cores[-1:])
    yield
    for spinner in spinners:
        spinner.kill()
    confine(cores)


def slow_machine(fault="delay", amount=100, *flags):
    """[delay MS|loss PERCENT|busy LOOPS]  one of six nodes is slow, under a tenth of the main job. Needs root"""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise PermissionError("a network namespace needs root")
    ip("link set lo up")
    with rig.tidemark("--nodes", NODES, "--workers", NODES, "--shards", 48, "--copies", 2, *flags) as cluster:
        first = {}

        def strike(_opened_at):
            time.sleep(STRIKE_AFTER_S)
            with {"delay": delay, "loss": loss, "busy": busy}[fault](cluster, amount):
                began = time.monotonic()
                while time.monotonic() < began + SLOW_FOR_S:
                    status = cluster.status()
                    shards, elsewhere = status["shards"], lambda nodes: SLOW_NODE not in nodes
                    for what, is_so in {
                        "named": SLOW_NODE in status.get("slow", []),
                        "emptied": all(it["serving"] and elsewhere([it["node"]]) for it in shards),
                        "no_copies": all(elsewhere(it["copies"]) for it in shards),
                    }.items():
                        if is_so and shards:
                            first.setdefault(what, time.monotonic() - began)
                    time.sleep(0.05)

        scaled = ("--threads", 2)
        rig.SCALE /= 10
        report = rig.bench(cluster, seconds=STRIKE_AFTER_S + SLOW_FOR_S, flags=scaled, meanwhile=strike)
        rig.SCALE *= 10
        print(f"slow machine, {fault} {amount}:", *(f"{what}_s {at:.1f}" for what, at in first.items()), end=" ")
        print(f"rollbacks {report['rollbacks']} wrong_answers {report['wrong_answers']}")
        ticks = report["timeline"]
        for name, unit in (("commit_p99_ms", 1), ("reply_p99_us", 1000)):
            worst = (max(tick[name] or 0 for tick in ticks[at : at + 10]) for at in range(0, len(ticks), 10))
            print(f"  worst {name.rpartition('_')[0]}_ms of each second, slow from the third:", *(f"{it / unit:.0f}" for it in worst))
