# Expected to fail: open bug D712.
"""With followers, one command that crashes its worker is run again on other nodes, and kills up to six workers on three.

Promise: "A command that crashes or hangs a worker twice is refused for ten minutes" (design, When only a process dies).

Trigger: a client sends one slow script, once. No command is known to crash a worker, so SIGSYS does it whenever a worker's own note
shows that it is inside a command, as in the project's test of this rule. Every shard has a follower.

--control has no followers.
"""

import os
import signal
import time
from contextlib import suppress

from rig.case import CONTROL, finish, in_background, need, until
from rig.client import fast
from rig.cluster import settle, start_fleet
from rig.loads import load_keys
from rig.processes import signal_all, thread_states
from rig.slots import tags

fleet = start_fleet(3, 6, {"follow_above": 2**40 if CONTROL else 1})
load_keys(fast(0), 2000, 1000)
time.sleep(4)
settle(fleet)


def is_in_command(pid: int) -> bool:
    with suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/fd"):
            if "suspects" in os.readlink(path := f"/proc/{pid}/fd/{name}"):
                with open(path, "rb") as note:
                    return any(note.read(8))
    return False


key, replies, deaths = tags(6)[fleet.shards_on(1)[0]] + "key", [], []
asking = in_background(lambda: replies.append(fast(0)("EVAL_RO", "repeat(type)(1)until(false)", 1, key)))
while asking.is_alive():
    for node in fleet.nodes:
        for pid in filter(is_in_command, fleet.pids(node, "worker")):
            time.sleep(0.03)  # A successor has its forerunner's note for a moment.
            if is_in_command(pid):
                signal_all([pid], signal.SIGSYS)
                deaths.append(node)
                until(lambda: thread_states([pid]) <= {"Z"}, 2, 0.005)
need(len(deaths) >= 2, f"the script got {replies} too soon")
finish(len(deaths) > 2, f"one command killed the workers of nodes {deaths}, and then got {replies}")
