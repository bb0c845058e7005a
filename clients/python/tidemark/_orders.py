"""An attempt at a `CHAIN ONCE` that came after its key had expired would run it again."""

import time
from typing import NamedTuple

from ._errors import Command


class LastMoment(NamedTuple):
    """By both clocks. The first stands still while a machine is suspended, and the second may be set back."""

    monotonic_s: float
    wall_s: float

    def has_passed(self) -> bool:
        return time.monotonic() > self.monotonic_s or time.time() > self.wall_s


def last_moment_of(command: Command) -> LastMoment | None:
    """An order may be sent for half of its seconds. Bad seconds are the gateway's to refuse."""
    if len(command) < 5 or not (_is_word(command[0], "CHAIN") and _is_word(command[1], "ONCE")):
        return None
    try:
        half_s = int(command[3]) / 2
    except (TypeError, ValueError, OverflowError):
        return None
    return LastMoment(time.monotonic() + half_s, time.time() + half_s) if half_s > 0 else None


def _is_word(arg: object, word: str) -> bool:
    return isinstance(arg, (str, bytes)) and len(arg) == len(word) and arg.upper() in (word, word.encode())
