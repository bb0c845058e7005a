"""How a case tells the runner what it found."""

from enum import IntEnum


class Verdict(IntEnum):
    """A case's exit status. None is one that Python gives by itself, so a case that crashes or just ends has shown nothing."""

    HOLDS = 10
    SHOWS_BUG = 11
    NO_SCENE = 12
    TOO_SLOW = 13
    ON_TIME = 14
    LATE = 15
    WRONG = 16
