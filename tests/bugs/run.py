"""Runs the cases of tests/bugs/cases, and holds each verdict against the case's mark. `.ci/bugs` prepares the tools, and calls this."""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

from rig.verdict import Verdict

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TRIES = 3
GRACE_S = 30
NO_VERDICT = (Verdict.NO_SCENE, Verdict.TOO_SLOW)


class Outcome(Enum):
    HOLDS = "holds"
    OPEN = "fails as expected"
    MISSED = "open, but not seen"
    BUSY = "no verdict: busy"
    BROKEN = "FAILS"
    STALE = "STALE MARK"
    NO_SCENE = "NO VERDICT"


FAILURES = (Outcome.BROKEN, Outcome.STALE, Outcome.NO_SCENE)


@dataclass(frozen=True)
class Case:
    name: str
    is_open: bool
    shows_by_chance: bool = False
    seconds: int = 0

    @property
    def bug(self) -> str:
        return self.name.partition("_")[0]

    def judge(self, verdict: Verdict, is_machine_busy: bool) -> Outcome:
        if verdict is Verdict.WRONG:
            return Outcome.BROKEN
        if verdict in (Verdict.SHOWS_BUG, Verdict.LATE):
            return Outcome.OPEN if self.is_open else Outcome.BROKEN
        if verdict in NO_VERDICT:
            return Outcome.BUSY if verdict is Verdict.TOO_SLOW and is_machine_busy else Outcome.NO_SCENE
        if not self.is_open:
            return Outcome.HOLDS
        return Outcome.MISSED if self.shows_by_chance else Outcome.STALE


def find_cases(is_control: bool) -> list[Case]:
    """Longest first. A control leaves out the bug's trigger, so it must hold whatever its mark."""
    traits = tomllib.loads((HERE / "cases.toml").read_text())
    paths = sorted(HERE.glob("cases/*.py"))
    if unknown := {name for names in traits.values() for name in names} - {path.stem for path in paths}:
        sys.exit(f"cases.toml names cases that do not exist: {', '.join(sorted(unknown))}")
    cases = [
        Case(
            name=path.stem,
            is_open=not is_control and bool(re.search(r"^# Expected to fail: open bug ", path.read_text(), re.MULTILINE)),
            shows_by_chance=path.stem in traits["by_chance"],
            seconds=traits["seconds"].get(path.stem, 0),
        )
        for path in paths
    ]
    return sorted(cases, key=lambda case: -case.seconds)


def kill_session(leader: int) -> None:
    """Kills all that a case has started, orphans too, and waits until they are gone."""
    end = time.monotonic() + GRACE_S
    while time.monotonic() < end:
        is_empty = True
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                if os.getsid(pid) == leader and not is_dead(pid):
                    os.kill(pid, signal.SIGKILL)
                    is_empty = False
        if is_empty:
            return
        time.sleep(0.05)


def is_dead(pid: int) -> bool:
    status = Path(f"/proc/{pid}/status").read_text()
    return "State:\tZ" in status and "Threads:\t1\n" in status


def is_machine_busy() -> bool:
    return os.getloadavg()[0] > len(os.sched_getaffinity(0)) / 2


@dataclass
class Runner:
    tools: Path
    logs: Path
    options: list[str]
    stopping: threading.Event = field(default_factory=threading.Event)

    def log_of(self, case: Case) -> Path:
        return self.logs / f"{case.name}.log"

    def last_lines(self, case: Case, count: int) -> str:
        return "\n".join(self.log_of(case).read_text(errors="replace").splitlines()[-count:])

    def start(self, case: Case, directory: str) -> subprocess.Popen[bytes]:
        """In a network, mounts and a session of its own. Its mounts, and so its files in memory, go with its last process."""
        steps = ["ip link set lo up", "sysctl -qw net.ipv4.tcp_max_tw_buckets=0"]
        steps.append('mount -t tmpfs -o size=6g,mode=700 tmpfs "$CASE_DIR"')
        for shared in "/var/tmp", "/dev/shm":  # Nodes leave notes in the first, and faketime leaves files in the second.
            if not any(path.is_relative_to(shared) for path in (ROOT, self.tools, Path(directory))):
                steps.append(f"mount -t tmpfs tmpfs {shared}")
        isolated = ["unshare", "--net", "--mount", "sh", "-c", " && ".join([*steps, 'exec "$@"']), "sh"]
        variables = {
            "CASE_DIR": directory,
            "CASE_TOOLS": str(self.tools),
            "NODE_PATH": f"{self.tools}/stock/node_modules",
            "PYTHONPATH": f"{HERE}:{ROOT}/clients/python",
            "TIDEMARK_INIT": "1",  # These clusters may found themselves.
            "XDG_STATE_HOME": f"{directory}/state",
        }
        with self.log_of(case).open("a") as log:
            return subprocess.Popen(
                [*isolated, sys.executable, "-B", f"{HERE}/cases/{case.name}.py", *self.options],
                cwd=ROOT,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def try_once(self, case: Case) -> Verdict:
        with tempfile.TemporaryDirectory(prefix="tm-", ignore_cleanup_errors=True) as directory:
            process, end = self.start(case, directory), time.monotonic() + 240 + 3 * case.seconds
            while process.poll() is None and time.monotonic() < end and not self.stopping.is_set():
                time.sleep(0.05)
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(GRACE_S)
            kill_session(process.pid)
        return Verdict(process.returncode) if process.returncode in list(Verdict) else Verdict.NO_SCENE

    def run(self, case: Case) -> Outcome:
        """The first verdict stands. Only a try that gave none is repeated."""
        for tries in range(1, TRIES + 1):
            began, verdict = time.monotonic(), self.try_once(case)
            outcome = case.judge(verdict, is_machine_busy())
            is_last = verdict not in NO_VERDICT or tries == TRIES or self.stopping.is_set()
            label, line = outcome.value if is_last else "no verdict yet", self.last_lines(case, 1).split("s] ", 1)[-1]
            print(f"{label:18} {time.monotonic() - began:3.0f} s  {case.name}: {line[:200]}\n", end="", flush=True)
            if is_last:
                break
        return outcome

    def run_all(self, cases: list[Case], jobs: int) -> dict[Case, Outcome]:
        with ThreadPoolExecutor(jobs) as pool:
            try:
                return dict(zip(cases, pool.map(self.run, cases)))
            except KeyboardInterrupt:
                self.stopping.set()
                raise


def main() -> None:
    parser = argparse.ArgumentParser(prog=".ci/bugs", description="Runs the bugs' cases on real processes, as root.")
    parser.add_argument("names", nargs="*", help="classes, bugs or cases, as in: A B73. By default, all")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="how many cases run at once")
    parser.add_argument("--control", action="store_true", help="leave out each bug's trigger, so that every case must hold")
    parser.add_argument("--variant", action="append", default=[], help="give the cases an option that they describe, without its dashes")
    parser.add_argument("--logs", type=Path, default=ROOT / "target/bugs", help="where each case's output goes")
    parser.add_argument("--tools", type=Path, required=True, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    if os.geteuid() != 0:
        parser.error("the cases mount disks and cut links, so they need root")
    cases, names = find_cases(args.control), set(args.names or "ABCDE")
    if unknown := names - {name for case in cases for name in (case.bug[0], case.bug, case.name)}:
        parser.error(f"there is no case for {', '.join(sorted(unknown))}")
    cases = [case for case in cases if names & {case.bug[0], case.bug, case.name}]

    runner = Runner(args.tools.resolve(), args.logs, [f"--{name}" for name in args.variant + ["control"] * args.control])
    args.logs.mkdir(parents=True, exist_ok=True)
    for case in cases:
        runner.log_of(case).write_text("")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    outcomes = runner.run_all(cases, args.jobs)
    # What disturbed a scene may have lasted through all its tries. By now it has had time to pass.
    outcomes |= runner.run_all([case for case in cases if outcomes[case] in (Outcome.NO_SCENE, Outcome.BUSY)], args.jobs)

    for case, outcome in outcomes.items():
        if outcome not in (Outcome.HOLDS, Outcome.OPEN):
            print(f"\n{outcome.value}: {case.name}\n{runner.last_lines(case, 20 if outcome in FAILURES else 1)}")
    tally = "; ".join(f"{outcome.value}: {count}" for outcome, count in Counter(outcomes.values()).most_common())
    print(f"\n{len(cases)} cases. {tally}. Their logs are in {args.logs}")
    sys.exit(any(outcome in FAILURES for outcome in outcomes.values()))


if __name__ == "__main__":
    main()
