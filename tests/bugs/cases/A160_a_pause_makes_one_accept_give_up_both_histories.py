"""One `accept lost-commits` gives up both histories, if the coordinator's machine pauses while the command waits.

Promise: P1, P16 and P90, and recovery.md, Two histories: "Choose one side. Whatever only the other confirmed is lost."

Trigger: as for A157. Once node 2's commits are given up, the command waits for nodes 0 and 1, and node 2 is paused for 7 s.
With --cut, node 2 is cut off for that long instead. In the control it is left alone.
"""

import signal
import sys
import time

from rig.case import BIN, CONTROL, TMP, finish, need, no_scene, say, until
from rig.client import settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.network import heal, silence
from rig.processes import kill_tree, signal_all, spawn
from rig.servers import Etcd

etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=6, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
fleet.stop(2)
time.sleep(3)
need(settled(0, "SET", "key", "old") == "OK", "a write failed")
fleet.stop()
etcd.kill()
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1", f"{TMP}/etcd"]
for number, part in enumerate(parts):
    copy(part, f"{TMP}/snapshot-{number}")
etcd.start()
for _ in range(6):  # This history gets the higher term.
    need(fleet.start().healthy(60) and settled(0, "SET", "key", "confirmed") == "OK", "the cluster did not start again")
    time.sleep(0.5)
    fleet.stop()
etcd.kill()
for number, part in enumerate(parts):
    put_back(f"{TMP}/snapshot-{number}", part)
etcd.start()
fleet.start(0, 1)
need(settled(0, "SET", "other", 1) == "OK", "the snapshots did not serve")
time.sleep(3)
etcd.kill()
time.sleep(5)
need(settled(0, "SET", "other", 2, seconds=60) == "OK", "the cluster did not do without etcd")
time.sleep(1)
fleet.kill()
etcd.start()
fleet.start(2)
time.sleep(2)
fleet.start(0, 1)
need(until(lambda: "another history" in str(fleet.complaints()), 60), "the cluster did not refuse")
time.sleep(3)
say(fleet.complaints())

fleet.kill(0, 1)
time.sleep(2)
if not until(lambda: "says: node 2 has the record of another history" in str(fleet.complaints()), 60):
    no_scene("status does not name node 2 alone")
command = spawn([BIN, "accept", "lost-commits", "--yes", "--config", fleet.config])
need(until(lambda: fleet.log("an operator has given up"), 60), "the order was not carried out")
if "nodes [2]" not in fleet.log("an operator has given up")[0]:
    no_scene("the sides changed before the command began")
time.sleep(1)
if not CONTROL and "--cut" in sys.argv:
    silence(2)
elif not CONTROL:
    signal_all(fleet.processes(2), signal.SIGSTOP)
time.sleep(7)
heal()
signal_all(fleet.processes(2), signal.SIGCONT)
until(lambda: len(fleet.log("an operator has given up")) > 1, 15)
kill_tree(command)
fleet.start(0, 1)
until(lambda: "has lost its record" in str(fleet.complaints()) or fleet.healthy(0), 60)
orders = fleet.log("an operator has given up")
say(orders, fleet.complaints())
if "node 0 has lost its record" in str(fleet.complaints()):
    fleet.stop()
    say(fleet.run("rewind", "--yes"))
    fleet.start()
value = settled(0, "GET", "other", seconds=60)
need(isinstance(value, bytes), f"the cluster does not serve: {fleet.complaints()}")
finish(value != b"2" or any("nodes [2]" not in it for it in orders), f"the side that was to be kept confirmed 2, and a read gives {value}")
