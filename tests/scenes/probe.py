"""Tells whether the machine stalled, without looking at any test's result.

Each core has a process that sleeps in short steps and notes how late it wakes. It has a real-time priority, so the product cannot
make it late. What does is a host that withholds the core or is slow to supply memory, or another real-time program.
"""

import mmap
import os
import tempfile
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from multiprocessing import Process, RawArray
from typing import Self

STEP_S = 0.01
# A core has stalled if it was withheld for this long at once, or for this share of a span.
MAX_PAUSE_S = 0.2
MAX_LOST_SHARE, SPAN_S = 0.5, 2.0
# Readings are kept for each tick of this length, for longer than any run lasts.
TICK_S, TICKS = 0.25, 4 * 4 * 3600
# Before a timed phase: what a steady machine takes for 256 MiB of fresh pages and for one fsync, and how long to wait for that.
FRESH_PAGES_S, FSYNC_S, MAX_WAIT_S = 1.0, 0.1, 60


@dataclass(frozen=True)
class Reading:
    """The worst of some cores."""

    longest_pause_s: float
    most_lost_share: float

    @classmethod
    def of(cls, pauses_s: Sequence[float], lost_s: Sequence[float]) -> Self:
        """From one core's longest pause and lost time in each tick."""
        span = round(SPAN_S / TICK_S)
        return cls(max(pauses_s), max(sum(lost_s[at : at + span]) for at in range(len(lost_s))) / SPAN_S)

    @property
    def has_stalled(self) -> bool:
        return self.longest_pause_s >= MAX_PAUSE_S or self.most_lost_share >= MAX_LOST_SHARE

    def __str__(self) -> str:
        return f"longest pause {self.longest_pause_s * 1000:.0f} ms, at most {self.most_lost_share:.0%} of {SPAN_S:.0f} s lost"


class CoreProbe:
    def __init__(self, core: int) -> None:
        self._began = time.monotonic()
        self._pauses_s, self._lost_s = RawArray("f", TICKS), RawArray("f", TICKS)
        self._last_woke = RawArray("d", 1)
        self._process = Process(target=self._watch, args=(os.getpid(),), daemon=True)
        self._process.start()
        assert self._process.pid
        os.sched_setaffinity(self._process.pid, {core})
        os.sched_setscheduler(self._process.pid, os.SCHED_FIFO, os.sched_param(1))
        self._wait_until_awake()

    def _tick(self, moment: float) -> int:
        return int((moment - self._began) / TICK_S)

    def _watch(self, parent: int) -> None:
        last = time.monotonic()
        while os.getppid() == parent:
            time.sleep(STEP_S)
            now = time.monotonic()
            tick, late_s = self._tick(now), now - last - STEP_S
            if os.sched_getscheduler(0) == os.SCHED_FIFO:
                self._pauses_s[tick] = max(self._pauses_s[tick], late_s)
                self._lost_s[tick] += late_s
            self._last_woke[0] = last = now

    def _wait_until_awake(self) -> None:
        asked = time.monotonic()
        while self._last_woke[0] < asked:
            assert self._process.is_alive(), "a probe has died"
            time.sleep(STEP_S)

    def since(self, moment: float) -> Reading:
        self._wait_until_awake()  # A pause is noted only once it is over.
        ticks = slice(self._tick(moment), self._tick(time.monotonic()) + 1)
        return Reading.of(self._pauses_s[ticks], self._lost_s[ticks])


class Probe:
    """Create it before any thread, since it forks."""

    def __init__(self, cores: Iterable[int]) -> None:
        self._cores = {core: CoreProbe(core) for core in cores}

    def since(self, moment: float, cores: Iterable[int]) -> Reading:
        readings = [self._cores[core].since(moment) for core in cores]
        return Reading(max(it.longest_pause_s for it in readings), max(it.most_lost_share for it in readings))

    def wait_until_steady(self) -> None:
        """Lets an earlier phase's writes and freed memory settle. A machine that stays unsteady voids tries instead."""
        end = time.monotonic() + MAX_WAIT_S
        while True:
            began = time.monotonic()
            pages_s, fsync_s = time_fresh_pages(), time_fsync()
            time.sleep(SPAN_S)
            reading = self.since(began, self._cores)
            print(f"the machine: {reading}; fresh pages {pages_s:.2f} s; fsync {fsync_s * 1000:.0f} ms", flush=True)
            if (not reading.has_stalled and pages_s < FRESH_PAGES_S and fsync_s < FSYNC_S) or time.monotonic() > end:
                return


def time_fresh_pages() -> float:
    began = time.monotonic()
    with mmap.mmap(-1, 256 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        return time.monotonic() - began


def time_fsync() -> float:
    with tempfile.TemporaryFile(buffering=0) as file:
        began = time.monotonic()
        file.write(bytes(4096))
        os.fsync(file.fileno())
        return time.monotonic() - began
