"""The runner's rules, which decide whether CI passes."""

import io
import unittest
from contextlib import redirect_stdout
from pathlib import Path
from unittest.mock import patch

from rig.verdict import Verdict
from run import FAILURES, TRIES, Case, Runner

OPEN, RACE, FIXED = Case("A1_x", is_open=True), Case("A2_x", is_open=True, shows_by_chance=True), Case("A3_x", is_open=False)


def passes(case: Case, *verdicts: Verdict, is_busy: bool = False) -> bool:
    with (
        patch.object(Runner, "try_once", side_effect=verdicts),
        patch.object(Runner, "last_lines", return_value=""),
        patch("run.is_machine_busy", return_value=is_busy),
        redirect_stdout(io.StringIO()),
    ):
        return Runner(Path(), Path(), []).run(case) not in FAILURES


class Rules(unittest.TestCase):
    def test_an_open_bug_must_show_unless_it_needs_a_race(self) -> None:
        self.assertTrue(passes(OPEN, Verdict.SHOWS_BUG))
        self.assertFalse(passes(OPEN, Verdict.HOLDS, Verdict.SHOWS_BUG))
        self.assertTrue(passes(RACE, Verdict.HOLDS))

    def test_a_fixed_bug_that_shows_gets_no_second_try(self) -> None:
        self.assertFalse(passes(FIXED, Verdict.SHOWS_BUG, Verdict.HOLDS, is_busy=True))

    def test_a_scene_is_tried_again_but_must_be_set_in_the_end(self) -> None:
        self.assertTrue(passes(FIXED, Verdict.NO_SCENE, Verdict.HOLDS))
        for case in OPEN, RACE, FIXED:
            self.assertFalse(passes(case, *[Verdict.NO_SCENE] * TRIES, is_busy=True))

    def test_only_a_busy_machine_excuses_a_lack_of_speed(self) -> None:
        self.assertTrue(passes(FIXED, *[Verdict.TOO_SLOW] * TRIES, is_busy=True))
        self.assertFalse(passes(FIXED, *[Verdict.TOO_SLOW] * TRIES))
