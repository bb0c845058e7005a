"""A new key for tokens voids the logged holds of the chains that a stop left unfinished.

Promise: "A chain stands in part only if an operator gives up or restores one of its shards" (the contract, Chains; P73).

Trigger: buyers pay for offers that last five seconds. The nodes are stopped in turn, and the peer secret is changed as
docs/operations.md says for one that has leaked. The offers' deadlines pass meanwhile.

With --control the secret has not leaked, so the files of keys stay.
"""

import os
import time
from functools import partial
from itertools import count
from pathlib import Path

from rig.case import CONTROL, TMP, finish, in_background, need, until
from rig.client import durable
from rig.cluster import start_fleet
from rig.slots import keys_by_shard

secret, sellers = Path(TMP, "secret"), keys_by_shard(6)
secret.write_text(os.urandom(32).hex())
fleet = start_fleet(3, 6, peer_secret_file=str(secret))
durable(0)("SET", "gold", 10**9)


def buy(buyer: int) -> None:
    client = durable(0)
    for number in count():
        offer = f"{{{buyer}:{number}}}"
        if client("SET", offer, "sword", "PX", 5000) == "OK":
            client.chain(("DEBIT", "gold", 60), *[("INCR", seller) for seller in sellers * 10], ("RENAME", offer, offer + "owned"))


for buyer in range(30):
    in_background(partial(buy, buyer))
need(until(lambda: fleet.status().get("chains", {}).get("begun", 0) > 200, 30), "too few chains ran")
for node in 2, 1, 0:
    fleet.stop(node)
    time.sleep(0.5)
secret.write_text(os.urandom(32).hex())
for path in () if CONTROL else need(list(Path(fleet.dir).glob("*/run/node-*.keys")), "there are no files of keys"):
    path.unlink()
time.sleep(5)
need(fleet.start().healthy(60), "the cluster did not start again")
time.sleep(2)
need(until(lambda: fleet.status().get("chains", {}).get("unfinished") == 0, 30), "the chains were not finished")
failed, accounts = fleet.status()["chains"]["failed"], [line[-120:] for line in fleet.log("FAILED")]
finish(failed, f"{failed} chains stand in part: {accounts[:1]}")
