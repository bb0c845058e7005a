"""Makes the profile that guides release builds. pgo/README.md says how it is used."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import rig

PGO = rig.ROOT / "pgo"
TARGET = rig.ROOT / "target/pgo"
COUNTS = TARGET / "counts"
SHAPE = ("--workers", 4, "--shards", 16, "--lease-ms", 3000)
SHARED = ("--threads", 2, "--couriers", 1)
PEAK = ("--rate", 0, "--in-flight", 512)


def merger() -> str:
    """An llvm-profdata that reads this compiler's counts."""
    llvm = rig.output("rustc", "-vV").partition("LLVM version: ")[2].partition(".")[0]
    rustups = Path(rig.output("rustc", "--print", "target-libdir").strip()).parent / "bin/llvm-profdata"
    for name in (rustups, f"llvm-profdata-{llvm}"):
        if found := shutil.which(name):
            return found
    sys.exit(f"llvm-profdata-{llvm} is not on the PATH; run `rustup component add llvm-tools`")


def play(cluster: Any, workload: str, *flags: object) -> None:
    target = [] if "--redis" in flags else cluster.target
    rig.output(cluster.binary, "bench", PGO / f"{workload}.toml", *target, "--seconds", 3, "--warmup", 0.5, *flags)


def exercise(binary: Path) -> None:
    """Every client, at a steady rate and at its peak, and then a load from the disk."""
    with rig.tidemark(*SHAPE, "--copies", 2, "--nodes", 3, binary=binary) as cluster:
        plain = ("--redis", f"127.0.0.10:{rig.PORT + rig.CLUSTER_PORT}")
        for flags in ((), plain, ("--client", "cluster")):
            play(cluster, "arcade", *SHARED, *flags)
            play(cluster, "arcade", *SHARED, *PEAK, *flags)
        play(cluster, "arcade", "--threads", 2, *PEAK, "--client", "async")
        # A process writes its counts only if it stops cleanly.
        cluster.stop()
        cluster.start()
    with rig.tidemark(*SHAPE, binary=binary) as cluster:
        play(cluster, "auction", "--threads", 2)
        for client in ("reactor", "resp"):
            play(cluster, "arcade", "--threads", 2, *PEAK, "--client", client)


def train() -> None:
    """makes pgo/rustc-VERSION.profdata afresh, for the next `cargo build --release`"""
    merge, version = merger(), rig.output("rustc", "--version").split()[1]
    build = ["cargo", "build", "--release", "--bin", "tidemark", "--target-dir", str(TARGET)]
    subprocess.run(build, cwd=rig.ROOT, env=os.environ | {"TIDEMARK_PGO_COUNTS": str(COUNTS)}, check=True)
    shutil.rmtree(COUNTS, ignore_errors=True)
    exercise(TARGET / "release/tidemark")
    # `--sparse` leaves out functions that never ran, which would otherwise be compiled for size.
    rig.output(merge, "merge", "--sparse", "--output", PGO / f"rustc-{version}.profdata", COUNTS)
    # Cargo notices a profile that has changed, but not a new one. Every crate depends on this one.
    subprocess.run(["cargo", "clean", "--release", "--package", "tidemark-dpr"], cwd=rig.ROOT, check=True)
