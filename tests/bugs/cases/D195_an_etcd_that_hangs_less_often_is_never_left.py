"""Promise: recovery.md, "etcd is down": with two copies the cluster "does without an etcd that spends a fifth of its time on slow requests".

Trigger: three machines with two copies. Again and again, etcd hangs for 8.5 s and then works for 2 s.
In the control it stays hung, which is strictly worse, and the cluster commits all the time.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, in_background, need
from rig.cluster import Fleet, confirmed_at, settle
from rig.servers import Etcd

SHARDS = 6
etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=SHARDS, copies=2, etcd=[etcd.url])
settle(fleet.start())
need(confirmed_at(0, SHARDS) == SHARDS, "the cluster took no writes")


def keep_hanging() -> None:
    while True:
        etcd.process.send_signal(signal.SIGSTOP)
        time.sleep(600 if CONTROL else 8.5)
        etcd.process.send_signal(signal.SIGCONT)
        time.sleep(2)


in_background(keep_hanging)
began, good_seconds = time.time(), set()
while time.time() < began + 60:
    if confirmed_at(0, SHARDS) == SHARDS:
        good_seconds.add(int(time.time() - began))
    time.sleep(0.1)
count = len(good_seconds & set(range(35, 60)))
finish_timed(
    count < 13, f"writes were confirmed in {count} of the last 25 seconds, and the lead was claimed {len(fleet.log('INFO leading'))} times"
)
