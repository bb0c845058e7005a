"""python_rate.py URL direct|gateway SECONDS: the Python library's rates, each beside its own processor time."""

import asyncio
import random
import sys
import time
from collections.abc import Callable
from typing import Any

import tidemark
import tidemark.asyncio

URL, DIRECT, SECONDS = sys.argv[1], sys.argv[2] == "direct", float(sys.argv[3])
CROWD = 500


def key() -> str:
    return f"gold:{{{random.randrange(100_000)}}}"


def show(label: str, turn: Callable[[], object], calls: int) -> None:
    for _ in range(2):  # The first warms up.
        began, cpu_before, turns = time.monotonic(), time.process_time(), 0
        while time.monotonic() < began + SECONDS / 2:
            turn()
            turns += 1
    rate, cpu_us = turns * calls / (time.monotonic() - began), 1e6 * (time.process_time() - cpu_before) / turns / calls
    print(f"{label} {rate:.0f}/s ({cpu_us:.0f} us)", end=" ")


async def play(session: Any) -> None:
    for _ in range(10):
        await session.incr(key())


with tidemark.Client(URL, direct=DIRECT) as client:
    sessions: list[Any] = [client.session() for _ in range(CROWD)]

    def batch() -> object:
        calls = [session.defer().incr(key()) for session in sessions]
        client.run(calls)
        return [call.result() for call in calls]

    show("lone", lambda: sessions[0].incr(key()), 1)
    show("run", batch, CROWD)

loop, other = asyncio.new_event_loop(), tidemark.asyncio.Client(URL, direct=DIRECT)
players = [loop.run_until_complete(other.session()) for _ in range(CROWD)]
show("asyncio", lambda: loop.run_until_complete(asyncio.wait([loop.create_task(play(it)) for it in players])), 10 * CROWD)
loop.run_until_complete(other.close())
print()
