"""Measures how long the machine keeps some processes from running, by the kernel's account.

It runs as a program of its own, `stalls.py PID…`, so that a case's threads neither delay it nor wait for it.
"""

import json
import select
import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from glob import glob
from pathlib import Path

EVERY = 0.1


class Stalls:
    """From its creation until `stop`."""

    def __init__(self, pids: Iterable[int]) -> None:
        self._sampler = subprocess.Popen([sys.executable, "-I", __file__, *map(str, pids)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._samples: list[tuple[float, dict[str, float]]] = []
        assert self._sampler.stdout and self._sampler.stdout.readline(), "the sampler did not start"

    def stop(self) -> None:
        self._samples = json.loads(self._sampler.communicate()[0])

    def longest_within(self, seconds: float) -> float:
        """The most that one thread waited for a processor, in any span of about that length."""
        longest = 0.0
        for began, before in self._samples:
            after = next((waits for at, waits in self._samples if at >= began + seconds), self._samples[-1][1])
            longest = max(longest, *(waited - before.get(thread, 0) for thread, waited in after.items()))
        return longest


def _sample_until_input_ends(pids: list[str]) -> None:
    # Its own lateness shows a stall of the whole machine, which the kernel does not count.
    waits, is_over = {"sampler": 0.0}, False
    samples: list[tuple[float, dict[str, float]]] = []
    while True:
        for path in (path for pid in pids for path in glob(f"/proc/{pid}/task/*/schedstat")):
            with suppress(OSError):  # The thread has ended.
                waits[path] = int(Path(path).read_text().split()[1]) / 1e9
        if not samples:
            print(flush=True)
        samples.append((time.monotonic(), dict(waits)))
        if is_over:
            break
        is_over = bool(select.select([sys.stdin], [], [], EVERY)[0])
        waits["sampler"] += max(0, time.monotonic() - samples[-1][0] - EVERY)
    json.dump(samples, sys.stdout)


if __name__ == "__main__":
    _sample_until_input_ends(sys.argv[1:])
