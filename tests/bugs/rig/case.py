"""A case's surroundings, and the ways in which it ends.

The runner gives each case a network and mounts of its own, and afterwards ends its processes and deletes its directory.
"""

import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import NoReturn, TypeVar

from .verdict import Verdict

T = TypeVar("T")

if "CASE_DIR" not in os.environ:
    sys.exit("A case cuts links and mounts disks, so it must not run by itself. Run it with .ci/bugs.")

TMP = os.environ["CASE_DIR"]
TOOLS = os.environ["CASE_TOOLS"]
BIN = f"{TOOLS}/tidemark"
CONTROL = "--control" in sys.argv
BEGAN = time.time()
AT_END = ExitStack()


def say(*words: object) -> None:
    print(f"[{time.time() - BEGAN:6.1f}s]", *words, flush=True)


def _end(verdict: Verdict, line: str) -> NoReturn:
    try:
        AT_END.close()
        say(line)
    finally:
        os._exit(verdict)  # Threads may still be waiting for replies.


def finish(shows_bug: object, line: str) -> NoReturn:
    """A verdict that no stall of the machine can change, as on lost, repeated or wrong data."""
    _end(Verdict.SHOWS_BUG if shows_bug else Verdict.HOLDS, line)


def finish_timed(is_late: object, line: str) -> NoReturn:
    """A verdict on a time, a rate, a deadline, or a timeout or rollback that nothing should have caused. A stall of the machine voids it."""
    _end(Verdict.LATE if is_late else Verdict.ON_TIME, line)


def forbid(is_wrong: object, line: str) -> None:
    """For lost, repeated or wrong data in a case whose verdict is timed. It fails the run, whatever the machine did and whatever the case's mark."""
    if is_wrong:
        _end(Verdict.WRONG, line)


def no_scene(why: str) -> NoReturn:
    """Ends a case that did not get as far as what it checks."""
    _end(Verdict.NO_SCENE, why)


def need(condition: T | None, why: str) -> T:
    if not condition:
        no_scene(why)
    return condition


def until(test: Callable[[], T], seconds: float, every: float = 0.2) -> T:
    """The first result that is true, or else the last."""
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(every)
    return result


def in_background(work: Callable[[], object]) -> threading.Thread:
    def run() -> None:
        with suppress(OSError):  # The cluster is being taken down.
            work()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def _crashed(_kind: object, error: BaseException, _trace: object) -> None:
    traceback.print_exception(error)
    no_scene(f"the case itself failed: {error!r}")


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: no_scene("the case was stopped"))
