"""Runs a phase's scenes for `.ci/run`, or some of the bugs' cases for `.ci/bugs`."""

import argparse
import os
import signal
import sys
import time
from pathlib import Path

from . import cases, rust_tests, scripts
from .probe import Probe
from .scene import ROOT, Phase, Scene
from .schedule import Stage, run_all

# For a run that is not told when to give up on a machine that keeps stalling.
MAX_TRYING_S = 30 * 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/bugs", description="Runs the bugs' cases on real processes, as root.")
    parser.add_argument("names", nargs="*", help="classes, bugs or cases, as in: A B73. By default, all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="the most that run at once. By default, as many as have cores")
    parser.add_argument("--control", action="store_true", help="leave out each bug's trigger, so that every case must hold")
    parser.add_argument("--variant", action="append", default=[], help="give the cases an option that they describe, without its dashes")
    parser.add_argument("--logs", type=Path, default=ROOT / "target/scenes", help="where each try's output goes")
    parser.add_argument("--phase", type=Phase, choices=list(Phase), help="run a phase's scenes instead. Names are then parts of theirs")
    parser.add_argument("--give-up-at", type=float, default=time.time() + MAX_TRYING_S, help=argparse.SUPPRESS)
    parser.add_argument("--tools", type=Path, required=True, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    if os.geteuid() != 0:
        parser.error("the scenes mount disks and cut links, so they need root")
    return args


def choose(args: argparse.Namespace) -> list[Scene]:
    tools, options = args.tools.resolve(), [f"--{name}" for name in args.variant + ["control"] * args.control]
    all_cases = list(cases.scenes(tools, options))
    if not args.phase:
        return cases.named(all_cases, args.names)
    scenes = [*all_cases, *rust_tests.scenes(), *scripts.fault_runs(tools), *scripts.client_suites(tools)]
    return [scene for scene in scenes if scene.phase is args.phase and any(part in scene.name for part in args.names or [""])]


def main() -> None:
    args, cores = parse_arguments(), sorted(os.sched_getaffinity(0))
    if not (scenes := choose(args)):
        sys.exit("no scene has such a name")
    args.logs.mkdir(parents=True, exist_ok=True)
    stage = Stage(Probe(cores), args.logs)
    if args.phase in (Phase.CLOCKS, Phase.FAULTS, Phase.ALONE):
        stage.probe.wait_until_steady()
    for ending in signal.SIGINT, signal.SIGTERM:
        signal.signal(ending, lambda *_: stage.stopping.set())
    try:
        sys.exit(not stage.report(run_all(scenes, cores, args.jobs, args.give_up_at, stage.play)))
    except InterruptedError:
        sys.exit("interrupted")


if __name__ == "__main__":
    main()
