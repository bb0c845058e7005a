# Expected to fail: open bug B631.
"""A restore dates the names of the orders that it finishes by the clock of the machine that runs the command, so they can run twice.

Promise: contract.md, A trade happens once: "A restore finishes a chain that has a step on any shard, and writes its key", which lives
for `seconds` "by its shard's clock" (P277, P74).

Trigger: a backup is taken under `CHAIN ONCE` orders whose names live ten minutes. It is restored from a machine whose clock is a
quarter of an hour behind. Every node's clock is right. The orders are then sent again. In the control that machine's clock is right too.
"""

import itertools
import subprocess

from rig.case import BIN, CONTROL, TMP, finish, in_background, need, no_scene, until
from rig.client import Command, chain_of, durable
from rig.cluster import Fleet, start_fleet


def order(number: int) -> Command:
    return ["CHAIN", "ONCE", f"order:{number}", 600, *chain_of(("DEBIT", "gold", 1), ("INCR", f"paid:{number}"))[1:]]


def trade() -> None:
    client = durable(0)
    while len(sent) < 30_000:
        sent.append(number := next(numbers))
        client(*order(number))


fleet, sent, numbers = start_fleet(3, 8), list[int](), itertools.count()
need(durable(0)("SET", "gold", 1_000_000) == "OK", "the cluster took no write")
for _ in range(30):
    in_background(trade)
until(lambda: len(sent) > 300, 10, 0.01)
need(all(fleet.run("backup", f"{TMP}/backup-{attempt}")[0] == 0 for attempt in range(10)), "a backup failed")
fleet.kill()

clock = ["faketime", "-m", "--exclude-monotonic", "-f", "+0" if CONTROL else "-15m"]
for attempt in range(10):
    fleet = Fleet(f"new-{attempt}", 1, shards=8).start()
    need(fleet.healthy(60), "the new cluster did not start")
    command = [*clock, BIN, "restore", f"{TMP}/backup-{attempt}", "--config", fleet.config]
    if "unfinished chains" in subprocess.run(command, capture_output=True, text=True, check=True).stderr:
        client = durable(0)
        for begin in range(0, len(sent), 100):
            client.many([order(number) for number in sent[begin : begin + 100]])
        twice = client.many([("GET", f"paid:{number}") for number in sent]).count(b"2")
        finish(twice, f"{twice} of {len(sent)} orders were paid twice")
    fleet.kill()
no_scene("no backup had an unfinished chain")
