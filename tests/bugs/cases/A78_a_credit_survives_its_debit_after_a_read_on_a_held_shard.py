"""P2, P3, P4, P8: a session's surviving operations are a prefix, and it is told exactly which. If a credit survives, so does its debit.

A player debits Ann on shard X, reads a key on shard B, and credits Bob on shard C. The credit commits, the debit is lost,
and the session is told that all three are lost. Every setting has its default.

Trigger, within half a second:
  1. X's machine cannot reach the leader for 0.4 s. Its mirror makes an offer, and X begins a new stream, in which the debit runs.
  2. B's worker is paused for 0.2 s. Its mirror makes an offer too, which commits, so B is held. The read runs as it wakes.
  3. The two machines with X's other copies are killed, so the debit is never persisted.

--control leaves out the read, and keeps every fault.
"""

import signal
import time

from rig.case import CONTROL, finish, no_scene, say, until
from rig.client import FAST, Client, Err, address, committed_value, durable
from rig.cluster import Fleet, settle
from rig.network import heal, nft
from rig.processes import signal_all
from rig.slots import key_on

SHARDS, X, B, C, LEADER = 7, 1, 5, 6, 0  # shard n is on node n
ann, price, bob = key_on(X, SHARDS, "ann"), key_on(B, SHARDS, "price"), key_on(C, SHARDS, "bob")
misplaced = []  # Fleets in which a late node changed the layout.


def trade(name):
    """Returns the two purses and what the session is told, unless the trade did not get through."""
    fleet = Fleet(name, 7, shards=SHARDS, copies=2).start()
    settle(fleet)
    shards = fleet.status()["shards"]
    copies = set(shards[X]["copies"]) - {X}
    if [shard["node"] for shard in shards] != list(range(SHARDS)) or copies & {LEADER, B, C, shards[X]["mirror"]}:
        misplaced.append(name)
        fleet.kill()
        return None
    worker, doomed = fleet.pids(B, "worker"), [pid for node in copies for pid in fleet.processes(node)]
    other, player = durable(C), Client(FAST, address(B))
    assert other.many([("SET", ann, 100), ("SET", price, 30), ("SET", bob, 0)]) == ["OK"] * 3
    player.many([("GET", key) for key in (ann, price, bob)])
    token = player("SESSION", "NEW")
    time.sleep(0.3)

    def do(*command, meanwhile=lambda: None):
        nonlocal token
        player.send(["SESSION", "DO", token, *command])
        meanwhile()
        reply = player.read()
        if isinstance(reply, list):
            token, reply = reply
        say(*command, "->", reply)
        return not isinstance(reply, Err)

    def wake():
        time.sleep(0.12)
        signal_all(worker, signal.SIGCONT)

    nft(
        f"table ip cut "
        f"{{ chain input {{ type filter hook input priority 0; ip saddr {address(X)} ip daddr {address(LEADER)} tcp flags & rst == 0 reject with tcp reset; }}; }}"
    )
    until(lambda: other("SET", bob, 0) is None, 0.27, 0.01)  # other players' traffic
    player("GET", price)
    time.sleep(0.003)
    signal_all(worker, signal.SIGSTOP)
    until(lambda: other("SET", bob, 0) is None, 0.07, 0.01)
    is_through = do("DEBIT", ann, 30)
    signal_all(doomed, signal.SIGKILL)
    heal()
    is_through = is_through and (not wake() if CONTROL else do("GET", price, meanwhile=wake)) and do("INCRBY", bob, 30)

    outcome = None
    if is_through and until(lambda: fleet.status()["worldline"] > 1, 20):
        outcome = committed_value(C, ann), committed_value(C, bob), str(player("SESSION", "INFO", token))[:36]
    fleet.kill()
    return outcome


outcomes = []
for attempt in range(8):
    outcomes += filter(None, [trade(f"fleet-{attempt}")])
    if len(outcomes) == 4 or any(outcome[:2] == (100, 30) for outcome in outcomes):
        break
if len(misplaced) == 8:
    no_scene("the layout was never the expected one")
if not outcomes and CONTROL:
    no_scene("the trade never got through")
finish(
    any(outcome[:2] == (100, 30) for outcome in outcomes),
    f"of 100 gold, (Ann's, Bob's, what the session is told) after each credit: {outcomes}",
)
