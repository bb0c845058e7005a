"""`promote --archive-is-lost` that is interrupted tears a standby that was whole, and running it again cannot mend that.

Promise: archive.md, "If it is interrupted, run it again", and "It opens the standby with the last cut that it has applied".

Trigger: the source dies under chains, so its last cut has open ones. The archive is lost. `promote --archive-is-lost` is killed a
moment after it has taken the standby over. It is a race, so there are several standbys.

With --control the command is not interrupted.
"""

import os
import time

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import BIN, CONTROL, TMP, finish, in_background, need, say, until
from rig.client import chain_of, fast
from rig.cluster import Fleet
from rig.processes import spawn


def trade(me: int) -> None:
    client = fast(me % 3)
    while True:
        client.many([chain_of(("INCRBY", f"from{me}", -1), ("INCRBY", f"to{me}", 1))] * 20)


def open_files(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


def imbalance(fleet: Fleet) -> int:
    return sum(int(it or 0) for it in fleet.client().many([("GET", f"{side}{me}") for side in ("from", "to") for me in range(50)]))


old = archiving(Fleet("old", 3, shards=9, archive=ARCHIVE).start())
for me in range(50):
    in_background(lambda me=me: trade(me))
need(catches_up(old), "no cuts")
old.kill()
delays = [0] if CONTROL else [0.004 + step * 0.0005 for step in range(14)]
standbys = [beside(f"standby{place}", place + 1) for place in range(len(delays))]
for standby in standbys:
    follow(standby)
os.rename(ARCHIVE, ARCHIVE + "-lost")
refusals = 0
for delay, standby in zip(delays, standbys):
    promotion = spawn([BIN, "promote", "--archive-is-lost", "--config", standby.config], f"{TMP}/promote.out")
    time.sleep(2)
    before = open_files(promotion.pid)
    until(lambda pid=promotion.pid, before=before: open_files(pid) > before, 5, 0.0002)  # It connects again, to take the standby over.
    if CONTROL:
        promotion.wait()
    time.sleep(delay)
    promotion.kill()
    promotion.wait()
    code, said = standby.run("promote", "--archive-is-lost")
    if "only part of a cut" in said:
        standby.run("promote", "--archive-is-lost", "--torn")
    say(f"killed after {delay * 1000:.1f} ms; run again: {said[:70]!r}; the balances add up to {(gold := imbalance(standby))}")
    refusals += "only part of a cut" in said
    if gold:
        finish(True, f"after an interruption only --torn opens the standby, and its balances add up to {gold}")
finish(refusals, f"{refusals} standbys that had been whole were refused as torn")
