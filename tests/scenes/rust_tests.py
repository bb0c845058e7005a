"""The Rust tests that use real sockets, processes or time, each as a scene.

As a program, this is the runner that `.ci/run` gives `cargo test`. It runs every other test, and leaves these to their phases.
"""

import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from bugs.rig.verdict import Verdict

from .scene import ROOT, Phase, Scene
from .scripts import ALL_CORES, read_fault_run

# A crate that is not listed here has scenes, so a new one is confined unless somebody decides otherwise.
DETERMINISTIC_CRATES = {
    *("client-core", "command", "coordinator", "dpr", "gateway", "log"),
    *("membership", "proto", "script", "store", "verify", "worker"),
}
# The phase, cores and seconds of the tests whose names begin so. The first that fits counts.
PLACES = {
    "cli/threads ": (Phase.ALONE, ALL_CORES, 0),
    "runtime/tidemark_runtime cores::": (Phase.ALONE, ALL_CORES, 0),
    "cli/chaos ": (Phase.FAULTS, 4, 20),
    # The product's defaults follow the cores. With 8, each of two gateways has two threads. With 4, it polls and has two workers.
    "cli/gateway ": (Phase.VALUES, 8, 10),
    "cli/": (Phase.VALUES, 4, 10),
    # Only from 12 do a client's drivers share their connections.
    "client/": (Phase.VALUES, 12, 0),
    "": (Phase.VALUES, 2, 0),
}
# The panics that a stall can cause by itself: no answer in time, or a rollback. Any other stands, whatever the machine did.
UNWRAPPED = r"called `Result::unwrap\(\)` on an `Err` value: "
LATE = re.compile(rf"gave up waiting for |there was a rollback|{UNWRAPPED}.*(?i:TryAgain|InDoubt|ClusterDown|WouldBlock|TimedOut)")
# These only pass on another thread's.
ECHO = re.compile(rf"the load has failed|a scoped thread panicked|{UNWRAPPED}Any ")


def panics_in(output: str) -> list[str]:
    return [it for it in re.findall(r"^thread .* panicked at .*\n(.*)", output, re.MULTILINE) if not ECHO.match(it)]


def read_verdict(status: int, output: str) -> Verdict:
    if status == 0:
        return Verdict.HOLDS if "test result: ok. 1 passed" in output else Verdict.NO_SCENE
    panics = panics_in(output)
    return Verdict.LATE if panics and all(LATE.match(panic) for panic in panics) else Verdict.SHOWS_BUG


def read_fault_test(status: int, output: str) -> Verdict:
    """A test whose fault run fails panics with that run's output, which begins with its seed. It may also fail by itself."""
    own, *run = re.split(r"^thread .* panicked at .*\n(?=seed \d+$)", output, maxsplit=1, flags=re.MULTILINE)
    if not run:
        verdict = read_verdict(status, own)
        return Verdict.ON_TIME if verdict is Verdict.HOLDS else verdict
    if not all(map(LATE.match, panics_in(own))):
        return Verdict.SHOWS_BUG
    return read_fault_run(status, run[0])


def tests_in(program: str) -> list[str]:
    def listed(*options: str) -> list[str]:
        return re.findall(r"^(.*): test$", subprocess.check_output([program, "--list", *options], text=True), re.MULTILINE)

    ignored = listed("--ignored")
    return [test for test in listed() if test not in ignored]


def scenes() -> Iterator[Scene]:
    build = ["cargo", "test", "--quiet", "--workspace", "--no-run", "--message-format=json"]
    for message in map(json.loads, subprocess.check_output(build, cwd=ROOT).splitlines()):
        if not (message.get("executable") and message["profile"]["test"]):
            continue
        crate, program = Path(message["manifest_path"]).parent, message["executable"]
        for test in [] if crate.name in DETERMINISTIC_CRATES else tests_in(program):
            name = f"{crate.name}/{message['target']['name']} {test}"
            phase, cores, seconds = next(place for start, place in PLACES.items() if name.startswith(start))
            yield Scene(
                name=name,
                command=[program, "--exact", test, "--nocapture"],
                phase=phase,
                cores=cores,
                read_verdict=read_fault_test if phase is Phase.FAULTS else read_verdict,
                seconds=seconds,
                directory=crate,
                variables={"CARGO_MANIFEST_DIR": str(crate), "RUST_BACKTRACE": "0"},
            )


def run_unless_scenes(program: str, *arguments: str) -> None:
    is_doctest = Path(program).parent.name != "deps"
    if is_doctest or Path(os.environ["CARGO_MANIFEST_DIR"]).name in DETERMINISTIC_CRATES:
        os.execv(program, [program, *arguments])
    print(f"its {len(tests_in(program))} tests run as scenes, in a later phase")


if __name__ == "__main__":
    run_unless_scenes(*sys.argv[1:])
