"""With no fault, a write that names many keys which busy chains share can wait until it fails.

Promise: only a fault gives `TRYAGAIN` or `INDOUBT` (P38), and nothing that a client sends harms another client (P48).

Trigger: trades each add to 30 of 512 leaderboards. Another client merges those with one `ZUNIONSTORE`.

With --control it merges 512 boards that the trades leave alone.
"""

import random
import time

from rig.case import CONTROL, finish_timed, in_background, no_scene, say
from rig.client import DURABLE, Client, address, chain_of, is_refused
from rig.cluster import start_fleet
from rig.slots import tags

fleet = start_fleet(3, 3)
payer, payee, league = tags(3)
boards, quiet = ([f"{league}{name}{n}" for n in range(512)] for name in ("board", "quiet"))
client = Client(DURABLE, address(2))
client.many([("SET", payer + "gold", 10**9), *(("ZADD", board, 1, "ann") for board in boards + quiet)])
worldline, trades = fleet.status()["worldline"], []


def trade() -> None:
    players = [Client(DURABLE, address(n % 2)) for n in range(64)]
    for player in players:
        player.send(("PING",))
    while True:
        for player in players:
            trades.append(player.read())
            steps = [
                ("DEBIT", payer + "gold", 1),
                ("INCRBY", payee + "gold", 1),
                *(("ZINCRBY", it, 1, "ann") for it in random.sample(boards, 30)),
            ]
            player.send(chain_of(*steps))


for _ in range(8):
    in_background(trade)
began = time.time()
time.sleep(1)
merge, replies = ("ZUNIONSTORE", league + "all", len(boards), *(quiet if CONTROL else boards)), []
for _ in range(3):
    sent = time.time()
    replies.append(client(*merge))
    say(f"the merge gave {replies[-1]!r} after {time.time() - sent:.2f} s")
rate = len(trades) / (time.time() - began)
if fleet.status()["worldline"] != worldline or any(map(is_refused, trades)):
    no_scene(f"the cluster rolled back, or refused a trade: {next(filter(is_refused, trades), None)}")
failed = sum(map(is_refused, replies))
finish_timed(failed, f"{failed} of 3 merges failed beside {rate:.0f} trades a second")
