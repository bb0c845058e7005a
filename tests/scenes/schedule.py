"""Gives each scene cores that no other has, longest first, and tries it again only while its outcome is not final."""

import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path

from .probe import Probe
from .sandbox import try_once
from .scene import Outcome, Scene


@dataclass
class Record:
    """One scene's tries so far."""

    scene: Scene
    outcomes: list[Outcome] = field(default_factory=list)

    def log(self, logs: Path, number: int) -> Path:
        return logs / f"{re.sub(r'[^A-Za-z0-9_]+', '-', self.scene.name)[:200]}.{number}.log"

    def last_lines(self, logs: Path, count: int) -> str:
        return "\n".join(self.log(logs, len(self.outcomes)).read_text(errors="replace").rstrip().splitlines()[-count:])


Play = Callable[[Record, Sequence[int]], Outcome]


def run_all(scenes: Iterable[Scene], cores: Sequence[int], jobs: int, give_up_at: float, play: Play) -> list[Record]:
    """A scene whose try is void after `give_up_at`, by `time.time`, has no other."""
    records = [Record(scene) for scene in sorted(scenes, key=lambda scene: -scene.seconds)]
    waiting, free = list(records), random.sample(cores, len(cores))  # So that two runs on one machine seldom share cores.
    running: dict[Future[Outcome], tuple[Record, list[int]]] = {}
    with ThreadPoolExecutor(jobs) as pool:
        while waiting or running:
            for record in list(waiting):
                count = min(record.scene.cores, len(cores))
                has_rival = record.scene.is_large and any(other.scene.is_large for other, _ in running.values())
                if len(running) < jobs and count <= len(free) and not has_rival:
                    waiting.remove(record)
                    taken, free = free[:count], free[count:]
                    running[pool.submit(play, record, taken)] = record, taken
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                record, taken = running.pop(done)
                free += taken
                outcome = done.result()
                record.outcomes.append(Outcome.STALLED if outcome is Outcome.VOID and time.time() > give_up_at else outcome)
                if not record.outcomes[-1].is_final:
                    waiting.insert(0, record)
    return records


@dataclass
class Stage:
    """Plays tries on this machine, and prints a line for each."""

    probe: Probe
    logs: Path
    stopping: threading.Event = field(default_factory=threading.Event)

    def play(self, record: Record, cores: Sequence[int]) -> Outcome:
        scene, log, began = record.scene, record.log(self.logs, len(record.outcomes) + 1), time.monotonic()
        verdict = try_once(scene, cores, log, self.stopping)
        if self.stopping.is_set():
            raise InterruptedError
        reading = self.probe.since(began, cores)
        outcome = scene.judge(verdict, reading.has_stalled, record.outcomes.count(Outcome.LOST_RACE))
        said = log.read_text(errors="replace").rstrip().rpartition("\n")[2].split("s] ", 1)[-1]
        summary = f"{verdict.name}; the machine: {reading}"
        with log.open("a") as file:
            print(summary, file=file)
        detail = f": {summary}" if outcome is Outcome.VOID else "" if said.startswith("test result") else f": {said[:200]}"
        print(f"{outcome.value:18} {time.monotonic() - began:3.0f} s  {scene.name}{detail}\n", end="", flush=True)
        return outcome

    def report(self, records: Sequence[Record]) -> bool:
        """Returns whether all pass."""
        failed = [record for record in records if not record.outcomes[-1].passes]
        for record in records:
            if record.outcomes[-1] is Outcome.MISSED:
                print(f"{Outcome.MISSED.value}: {record.scene.name}")
        for record in failed:
            print(f"\n{record.outcomes[-1].value}: {record.scene.name}\n{record.last_lines(self.logs, 25)}")
        tally = Counter(outcome for record in records for outcome in record.outcomes)
        print(f"\n{'; '.join(f'{outcome.value}: {count}' for outcome, count in tally.most_common())}. The logs are in {self.logs}")
        if tally[Outcome.STALLED]:
            print("The machine is the cause: it stalled in every try of some scenes, until the time for trying was up.")
        print(f"{len(records) - len(failed)} passed, {len(failed)} failed")
        return not failed
