"""The rules that decide whether CI passes."""

import math
import os
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Sequence
from dataclasses import replace

from bugs.rig.verdict import Verdict

from . import cases, rust_tests, scripts
from .probe import MAX_PAUSE_S, Probe, Reading
from .scene import RACE_TRIES, ROOT, Outcome, Phase, Scene
from .schedule import Record, run_all

FIXED = Scene("A1_x", [], Phase.CLOCKS, 2, cases.read_verdict)
OPEN, RACE = replace(FIXED, is_open_bug=True), replace(FIXED, needs_race=True)
STEADY, STALLED = False, True


def end_of(scene: Scene, *tries: tuple[Verdict, bool], give_up_at: float = math.inf) -> Outcome:
    """Fails unless exactly these tries are played."""
    left = list(tries)

    def play(record: Record, _cores: Sequence[int]) -> Outcome:
        return scene.judge(*left.pop(0), record.outcomes.count(Outcome.LOST_RACE))

    [record] = run_all([scene], [0, 1], 1, give_up_at, play)
    assert not left, "it was not tried again"
    return record.outcomes[-1]


class Verdicts(unittest.TestCase):
    def test_wrong_data_fails_the_run_on_any_machine(self) -> None:
        for machine in STEADY, STALLED:
            self.assertIs(end_of(FIXED, (Verdict.SHOWS_BUG, machine)), Outcome.BROKEN)
            for scene in FIXED, OPEN, RACE:
                self.assertIs(end_of(scene, (Verdict.WRONG, machine)), Outcome.BROKEN)

    def test_a_stall_voids_a_timed_pass_as_it_does_a_failure(self) -> None:
        self.assertIs(end_of(FIXED, (Verdict.ON_TIME, STALLED), (Verdict.LATE, STEADY)), Outcome.BROKEN)
        self.assertIs(end_of(FIXED, (Verdict.LATE, STALLED), (Verdict.ON_TIME, STEADY)), Outcome.HOLDS)

    def test_a_machine_that_keeps_stalling_fails_the_run(self) -> None:
        self.assertFalse(end_of(FIXED, (Verdict.ON_TIME, STALLED), give_up_at=0).passes)

    def test_an_open_bug_that_does_not_show_blocks_nothing(self) -> None:
        for verdict in Verdict.HOLDS, Verdict.ON_TIME:
            for machine in STEADY, STALLED:
                self.assertTrue(end_of(OPEN, (verdict, machine), give_up_at=0).passes)

    def test_only_a_stall_or_a_listed_race_gives_a_scene_another_try(self) -> None:
        self.assertIs(end_of(FIXED, (Verdict.NO_SCENE, STEADY)), Outcome.NO_SCENE)
        self.assertIs(end_of(FIXED, (Verdict.NO_SCENE, STALLED), (Verdict.HOLDS, STALLED)), Outcome.HOLDS)
        self.assertIs(end_of(RACE, (Verdict.NO_SCENE, STEADY), (Verdict.HOLDS, STEADY)), Outcome.HOLDS)
        self.assertIs(end_of(RACE, *[(Verdict.NO_SCENE, STEADY)] * RACE_TRIES), Outcome.NO_SCENE)

    def test_a_fault_run_is_late_only_if_it_found_nothing_else(self) -> None:
        late = "Progress: a request took 2 s\n1 VIOLATIONS, all of timing\n"
        self.assertIs(scripts.read_fault_run(1, late), Verdict.LATE)
        self.assertIs(scripts.read_fault_run(1, f"{late}VIOLATION: a worker panicked\n"), Verdict.SHOWS_BUG)
        self.assertIs(scripts.read_fault_run(1, "NoOrphan: a credit\n2 VIOLATIONS\n"), Verdict.SHOWS_BUG)

    def test_a_panic_in_a_fault_run_or_its_test_is_never_void(self) -> None:
        panic = "thread 'a' (7) panicked at a.rs:1:1:\n"
        wrong, late_run = f"{panic}assertion `left == right` failed\n", f"{panic}seed 1\n1 VIOLATIONS, all of timing\n"
        self.assertIs(scripts.read_fault_run(101, f"seed 1\n{wrong}"), Verdict.SHOWS_BUG)
        for output in wrong, wrong + late_run, f"{panic}seed 1\n{wrong}", f"{panic}seed 1\n1 VIOLATIONS\n":
            self.assertIs(rust_tests.read_fault_test(101, output), Verdict.SHOWS_BUG)
        for output in late_run, f"{panic}there was a rollback\n":
            self.assertIs(rust_tests.read_fault_test(101, output), Verdict.LATE)
        self.assertIs(rust_tests.read_fault_test(0, "test result: ok. 1 passed"), Verdict.ON_TIME)
        self.assertIs(rust_tests.read_fault_test(0, "test result: ok. 0 passed"), Verdict.NO_SCENE)

    def test_a_rust_test_is_late_only_if_it_got_no_answer(self) -> None:
        late, wrong = (f"thread 'a' panicked at a.rs:1:1:\n{why}\n" for why in ("gave up waiting for health", "assertion failed: kept"))
        self.assertIs(rust_tests.read_verdict(101, late), Verdict.LATE)
        for output in wrong, late + wrong, "":
            self.assertIs(rust_tests.read_verdict(101, output), Verdict.SHOWS_BUG)
        self.assertIs(rust_tests.read_verdict(0, "test result: ok. 0 passed"), Verdict.NO_SCENE)


class Endings(unittest.TestCase):
    def status_of(self, case: str) -> int:
        script = f"import signal\nfrom bugs.rig.case import *\nfrom bugs.rig.client import Err, answered\n{case}"
        variables = {"CASE_DIR": "", "CASE_TOOLS": "", "PYTHONPATH": f"{ROOT}/tests"}
        return subprocess.run([sys.executable, "-B", "-c", script], env=os.environ | variables, capture_output=True, check=False).returncode

    def test_a_case_that_is_stopped_in_its_clean_up_keeps_its_verdict(self) -> None:
        self.assertEqual(self.status_of("AT_END.callback(signal.raise_signal, signal.SIGTERM)\nforbid(True, '')"), Verdict.WRONG)

    def test_a_timeout_is_no_lost_race(self) -> None:
        self.assertEqual(self.status_of("answered(Err('TRYAGAIN'))"), Verdict.LATE)


class Slots(unittest.TestCase):
    def test_scenes_share_no_core_and_large_ones_take_turns(self) -> None:
        lock, running, clashes = threading.Lock(), dict[Scene, set[int]](), []

        def play(record: Record, cores: Sequence[int]) -> Outcome:
            with lock:
                clashes.extend([it for it, taken in running.items() if taken & set(cores) or (it.is_large and record.scene.is_large)])
                running[record.scene] = set(cores)
            time.sleep(0.01)
            with lock:
                return Outcome.HOLDS if len(running.pop(record.scene)) == min(record.scene.cores, 8) else Outcome.BROKEN

        scenes = [replace(FIXED, cores=1 + number % 9, is_large=number % 2 == 0) for number in range(40)]
        records = run_all(scenes, range(8), 8, math.inf, play)
        self.assertEqual(([record.outcomes for record in records], clashes), ([[Outcome.HOLDS]] * 40, []))


class Stalls(unittest.TestCase):
    def test_many_short_pauses_add_up_to_a_stall(self) -> None:
        self.assertTrue(Reading.of([0.05] * 20, [0] * 12 + [0.15] * 8).has_stalled)
        self.assertFalse(Reading.of([0.05] * 20, [0.05] * 20).has_stalled)

    @unittest.skipUnless(os.geteuid() == 0, "a real-time priority needs root")
    def test_the_probe_sees_a_core_that_is_withheld(self) -> None:
        core = max(os.sched_getaffinity(0))
        probe, began = Probe([core]), time.monotonic()
        spin = f"import time\nend = time.monotonic() + {2 * MAX_PAUSE_S}\nwhile time.monotonic() < end: pass"
        subprocess.run(["taskset", "--cpu-list", str(core), "chrt", "--fifo", "2", sys.executable, "-c", spin], check=True)
        self.assertTrue(probe.since(began, [core]).has_stalled)
