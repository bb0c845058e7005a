"""A popped element is put back into a renamed list, past the hold that a chain has on the new name.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: while commits stall, a consumer pops a job, and the queue is renamed and emptied. A chain that counts in that key is
checked, and waits for a paused worker. The consumer hangs up. The long lease and loss only keep the stall from ending the scene.

With --control the queue has its last name from the start.
"""

import os
import signal
import socket
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, chain_of, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

PATIENCE = "--lease-ms", 60000, "--max-loss-ms", 60000, "--op-timeout-ms", 90000
cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", *PATIENCE))
ANN, BANK, SELLER, MARKET = range(4)
places, workers, [coordinator] = tags(4), [cluster.worker_of(shard) for shard in range(4)], cluster.pids("coordinator")
need(len(set(workers)) == 4, "two shards share a worker")
gold, watcher, ann, consumer = [tag + "gold" for tag in places], Client(FAST), Client(DURABLE), Client(DURABLE)
queue = places[MARKET] + "jobs"
first_name = queue if CONTROL else queue + ":new"
ann.many([*[("SET", key, 1000) for key in gold], ("RPUSH", first_name, "first", "second")])

os.kill(coordinator, signal.SIGSTOP)
consumer.send(("BLPOP", first_name, 0))
need(until(lambda: watcher("LLEN", first_name) == 1, 5, 0.02), "the job was not popped")
need(watcher("RENAME", first_name, queue) == "OK", "the queue was not renamed")
need(watcher("LPOP", queue) == b"second", "the queue was not emptied")

os.kill(workers[SELLER], signal.SIGSTOP)  # So that the other checks pass first.
ann.send(chain_of(("DEBIT", gold[ANN], 1), ("DEBIT", gold[BANK], 1), ("INCR", gold[SELLER]), ("INCR", queue)))
time.sleep(0.5)
os.kill(workers[BANK], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
if not until(lambda: watcher("GET", gold[ANN]) == b"999", 5, 0.02):
    no_scene("the chain did not begin")

consumer.socket.shutdown(socket.SHUT_RDWR)
consumer.file.close()
consumer.socket.close()
time.sleep(0.3)
os.kill(coordinator, signal.SIGCONT)
is_back = until(lambda: watcher("LLEN", queue) == 1, 3)
os.kill(workers[BANK], signal.SIGCONT)
reply = ann.read()
finish(isinstance(reply, list) and is_refused(reply[-1]), f"the job {'came back' if is_back else 'waited'}, and Ann is told {reply}")
