"""A BLPOP whose client hung up before the job even existed takes that job, which nobody then gets.

Promise: "a client that has left takes nothing". P79. P16: a pause may cost time, but never a right answer.

Trigger: a gateway is paused. A consumer sends it BLPOP, gives up, and closes its connection. A job is then pushed on another
gateway's durable port. The first gateway wakes.

--control sends the BLPOP just before the pause.
"""

import os
import signal
import time

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, address
from rig.cluster import start_fleet

fleet = start_fleet(3, 12)
consumer, producer = Client(DURABLE, address(1)), Client(DURABLE, address(0))
consumer("LLEN", "jobs")
[gateway] = fleet.pids(1, "gateway")


def ask_for_a_job():
    consumer.send(["BLPOP", "jobs", 0])
    time.sleep(0.3)


if CONTROL:
    ask_for_a_job()
os.kill(gateway, signal.SIGSTOP)
time.sleep(0.1)
if not CONTROL:
    ask_for_a_job()
consumer.file.close()
consumer.socket.close()
time.sleep(0.3)
assert producer("RPUSH", "jobs", "grant ann her sword") == 1
os.kill(gateway, signal.SIGCONT)
time.sleep(3)
left = producer("LRANGE", "jobs", 0, -1)
finish(left == [], f"the only consumer had hung up before the job was pushed, and the queue now holds {left}")
