"""P88, P89: when a machine is lost, the other machines' operations are not, and a session that never used it is told of no rollback.

Three machines, default settings. Machine X is killed. Half a second later a session runs one legal write of about 0.4 s (a script)
on machine B. It is answered, and then rolled back, with whatever else B answered in that turn. X's mirror lives and makes its offer.

--control makes the script short.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, no_scene, say
from rig.client import FAST, Client, Err, address
from rig.cluster import Fleet, settle
from rig.loads import Players
from rig.slots import key_on

SHARDS, X, B, C = 3, 2, 1, 0
KEY, SCRIPT = key_on(B, SHARDS, "season"), "local n = 0 for i = 1, ARGV[1] do n = n + i end return redis.call('INCR', KEYS[1])"


def one_loss(name, delay):
    fleet = Fleet(name, 3, shards=SHARDS, copies=2).start()
    settle(fleet)
    if [fleet.shards_on(node) for node in range(3)] != [[0], [1], [2]]:
        no_scene("the layout is not the expected one")
    client = Client(FAST, address(C))

    def timed(rounds):
        start = time.time()
        return client("EVAL", SCRIPT, 1, KEY, int(rounds)), time.time() - start

    rounds = 1e6 / min(timed(1e6)[1] for _ in range(5)) * (0.002 if CONTROL else 0.45)
    while isinstance(timed(rounds)[0], Err):
        rounds *= 0.9
    players = Players(10, [B, C], SHARDS, [B, C])
    time.sleep(1.5)
    if fleet.status()["worldline"] != 1:
        no_scene("a rollback came before the fault")
    token, killed_at = client("SESSION", "NEW"), time.time()
    fleet.lose(X)
    time.sleep(max(0, killed_at + delay - time.time()))
    start, reply = time.time(), client("SESSION", "DO", token, "EVAL", SCRIPT, 1, KEY, int(rounds))
    took = time.time() - start
    time.sleep(2)
    players.stop()
    told = client("SESSION", "WAIT", 3000, reply[0]) if isinstance(reply, list) else reply
    say(f"the write took {took * 1000:.0f} ms; its wait gives {str(told)[:38]!r}; {len(players.losses)} of 10 other players lost work")
    for line in fleet.log("rolling back", "rolled back"):
        say("  ", line[line.find("WARN") :])
    has_offer = not fleet.log("whatever depends on")  # a missing offer is another bug (E150, E151)
    fleet.kill()
    shutil.rmtree(fleet.dir)
    return (len(players.losses) + str(told).startswith("ROLLBACK")) * has_offer


losses = []
for delay in [0.52, 0.56, 0.48, 0.6] * (1 if CONTROL else 2):
    if not any(losses):
        losses.append(one_loss(f"fleet-{len(losses)}", delay))
finish_timed(any(losses), f"sessions that never used the lost machine and were told ROLLBACK, in each of {len(losses)} kills: {losses}")
