"""A scene is one test on real processes. Each try gives a verdict, and the rules here make it an outcome.

A finding of lost, repeated or wrong data always stands. A verdict that rests on the clock is void if the machine stalled,
and so is a pass, so that no scene is tried until it passes. The first verdict that is not void is final.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, StrEnum
from pathlib import Path

from bugs.rig.verdict import Verdict

ROOT = Path(__file__).resolve().parents[2]
# How often a scene that must win a race may try to set itself, on a steady machine.
RACE_TRIES = 6


class Phase(StrEnum):
    VALUES = "values"
    CLOCKS = "clocks"
    FAULTS = "faults"
    ALONE = "alone"


class Outcome(Enum):
    HOLDS = "holds"
    OPEN = "fails as expected"
    MISSED = "open, but not seen"
    VOID = "void"
    LOST_RACE = "lost its race"
    BROKEN = "FAILS"
    NO_SCENE = "NO VERDICT"
    STALLED = "MACHINE STALLS"

    @property
    def is_final(self) -> bool:
        return self not in (Outcome.VOID, Outcome.LOST_RACE)

    @property
    def passes(self) -> bool:
        return self in (Outcome.HOLDS, Outcome.OPEN, Outcome.MISSED)


@dataclass(frozen=True, eq=False)
class Scene:
    name: str
    # `$CASE_DIR` names an empty directory that is deleted afterwards.
    command: Sequence[str]
    phase: Phase
    cores: int
    # From the exit status and the output.
    read_verdict: Callable[[int, str], Verdict]
    # About how long it takes. The longest start first.
    seconds: int = 0
    directory: Path = ROOT
    variables: Mapping[str, str] = field(default_factory=dict)
    has_own_network: bool = True
    has_files_in_memory: bool = False
    # It touches over a GiB of memory, which stalls a virtual machine, so no two such run at once.
    is_large: bool = False
    is_open_bug: bool = False
    needs_race: bool = False

    @property
    def time_limit_s(self) -> int:
        return 240 + 3 * self.seconds

    def judge(self, verdict: Verdict, has_stalled: bool, races_lost: int) -> Outcome:
        if verdict is Verdict.WRONG:
            return Outcome.BROKEN
        if verdict is Verdict.NO_SCENE:
            if has_stalled:
                return Outcome.VOID
            may_race = (self.needs_race or self.is_open_bug) and races_lost + 1 < RACE_TRIES
            return Outcome.LOST_RACE if may_race else Outcome.NO_SCENE
        shows_bug = verdict in (Verdict.SHOWS_BUG, Verdict.LATE)
        if self.is_open_bug:
            return Outcome.OPEN if shows_bug else Outcome.MISSED
        if has_stalled and verdict in (Verdict.ON_TIME, Verdict.LATE):
            return Outcome.VOID
        return Outcome.BROKEN if shows_bug else Outcome.HOLDS
