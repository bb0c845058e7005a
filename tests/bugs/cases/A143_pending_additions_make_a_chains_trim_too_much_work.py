"""Additions by chains that were checked earlier are not counted against a later trim, which then is too much work.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: 400 chains that load scores wait for paused workers. Ann's chain, which pays to trim the board, is then checked,
and waits for another. That one comes back last. The long lease only rules out a rollback.

With --control there are 40 such chains.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, Command, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

PATIENT = ("--lease-ms", 60000, "--max-loss-ms", 60000, "--op-timeout-ms", 90000)
cluster = start(Cluster("cluster", "--shards", 17, "--workers", 17, "--on-crash", "rollback", *PATIENT))
(MARKET, SELLER, BANK, ANN, *HOMES), GUILDS = range(7), range(7, 17)
places, workers = tags(17), [cluster.worker_of(shard) for shard in range(17)]
need(len(set(workers)) == 17, "two shards share a worker")
gold, board, watcher = [tag + "gold" for tag in places], places[MARKET] + "board", Client(FAST)
Client(DURABLE).many([("SET", key, 1000) for key in gold])


def spent() -> int:
    return sum(1000 - int(watcher("GET", gold[home])) for home in (ANN, *HOMES))


def stall(chains: list[tuple[int, list[Command]]], at: int, seconds: float) -> list[Client]:
    """Leaves each chain between its two debits. The seller's pause only lets the checks pass first."""
    before, clients = spent(), [Client(DURABLE) for _ in chains]
    for client, (home, steps) in zip(clients, chains):
        client.many([("MULTI", "CHAIN"), ("DEBIT", gold[home], 1), ("DEBIT", gold[at], 1), ("INCR", gold[SELLER]), *steps])
    os.kill(workers[SELLER], signal.SIGSTOP)
    for client in clients:
        client.send(("EXEC",))
    time.sleep(seconds)
    os.kill(workers[at], signal.SIGSTOP)
    os.kill(workers[SELLER], signal.SIGCONT)
    if not until(lambda: spent() == before + len(chains), 3) and at != BANK:  # The trim may have to wait for the others.
        no_scene(f"only {spent() - before} chains began")
    return clients


def load(chain: int) -> list[Command]:
    firsts = range(chain * 7500, (chain + 1) * 7500, 125)
    return [("ZADD", board, *(word for number in range(first, first + 125) for word in (number % 2, number))) for first in firsts]


loaders: list[Client] = []
for guild in GUILDS[:1] if CONTROL else GUILDS:
    loaders += stall([(HOMES[number % 3], load(len(loaders) + number)) for number in range(40)], guild, 0.3)
[ann] = stall([(ANN, [("ZREMRANGEBYSCORE", board, 0, 0)])], BANK, 0.5)
for guild in GUILDS:
    os.kill(workers[guild], signal.SIGCONT)
until(lambda: watcher("ZCARD", board) == 7500 * len(loaders), 15)
os.kill(workers[BANK], signal.SIGCONT)
reply = ann.read()
finish(isinstance(reply, list) and is_refused(reply[-1]), f"Ann has {watcher('GET', gold[ANN])} gold, and is told {reply}")
