"""The long runs of the fault runner, and the client libraries' suites, as scenes."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from bugs.rig.verdict import Verdict

from .scene import ROOT, Phase, Scene

ALL_CORES = sys.maxsize
STOCK = "--stock redis-py,ioredis,glide"
TWO_COPIES = "--shards 8 --nodes 4 --workers 4 --copies 2 --etcd"
THREE_ZONES = "--shards 12 --nodes 6 --workers 6 --copies 2 --etcd --zones 3"
FAULT_RUNS = [
    *(
        f"{run} --on-crash {mode}"
        for mode in ("rollback", "recover")
        for run in (
            f"--seed 1 --seconds 45 --shards 8 --nodes 2 --workers 4 {STOCK}",
            f"--seed 2 --seconds 45 {TWO_COPIES} {STOCK}",
            f"--seed 4 --seconds 30 {TWO_COPIES} --relay-above 0 --scripts --chains --restores 4",
        )
    ),
    # Mirrors leave a rollback little to undo, so one run with two copies has none.
    f"--seed 2 --seconds 45 {TWO_COPIES} {STOCK} --on-crash rollback --mirrors=false",
    f"--seed 5 --seconds 10 {THREE_ZONES} --faults lose-zone",
    f"--seed 7 --seconds 30 {THREE_ZONES} --lease-ms 100 --faults leader,etcd,hold,cut,kill-node,power-loss,lose-zone",
    "--seed 6 --seconds 30 --shards 8 --nodes 3 --workers 3 --copies 2 --etcd --queues",
]
# Nodes pin their threads only where they have many cores, so this one has them all.
FLOOD = "--seed 3 --flood 200000 --shards 128 --nodes 2 --workers 2"


def read_fault_run(status: int, output: str) -> Verdict:
    if status == 0:
        return Verdict.ON_TIME
    findings = re.findall(r"^(?:\d+ VIOLATIONS.*|VIOLATION: .*)", output, re.MULTILINE)
    if not findings:
        # The checker and the clients panic at a history or a reply that cannot be.
        return Verdict.SHOWS_BUG if " panicked at " in output else Verdict.NO_SCENE
    return Verdict.LATE if all(re.fullmatch(r"\d+ VIOLATIONS, all of timing", it) for it in findings) else Verdict.SHOWS_BUG


def read_suite(status: int, _output: str) -> Verdict:
    return Verdict.SHOWS_BUG if status else Verdict.HOLDS


def fault_runs(tools: Path) -> Iterator[Scene]:
    """One that fails leaves its history and timeline in `target/chaos`."""
    script = 'rm -rf "$1" && "$2" chaos --dir "$1" --gateway-sessions 16 --rate 5000 $3 && rm -rf "$1"'
    for number, run in enumerate([*FAULT_RUNS, FLOOD], 1):
        yield Scene(
            name=f"chaos {run}",
            command=["sh", "-c", script, "sh", f"{ROOT}/target/chaos/{number}", f"{tools}/tidemark", run],
            phase=Phase.ALONE if run == FLOOD else Phase.FAULTS,
            cores=ALL_CORES if run == FLOOD else 6,
            read_verdict=read_fault_run,
            seconds=70,
        )


def client_suites(tools: Path) -> Iterator[Scene]:
    """They install packages, so they keep the machine's network."""
    variables = {"TIDEMARK": f"{tools}/tidemark", "CARGO_TARGET_DIR": f"{ROOT}/target/programs"}
    for script, cores in ("clients/test.sh", 10), ("clients/stock/test.sh", 4):
        yield Scene(script, [f"{ROOT}/{script}"], Phase.VALUES, cores, read_suite, seconds=240, variables=variables, has_own_network=False)
