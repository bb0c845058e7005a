"""Default redis-py raises "HALTED not executed" for a watched transaction that ran, so a program that tries again runs it twice.

Promise: HALTED means that a command was not executed, and one that may have run gets INDOUBT.
Trigger: on the session port, the coordinator is paused between WATCH and EXEC, so the transaction runs and its commit is late.
With --control the transaction watches nothing.
"""

import signal

import redis
from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import start_up
from rig.processes import signal_all

cluster = start_up("--lease-ms", 30000)
client = redis.Redis("127.0.0.1", PORT)
client.set("gold", 100)
paused = [cluster.process.pid, *cluster.pids("coordinator")]
pipeline = client.pipeline()
if not CONTROL:
    pipeline.watch("gold")
pipeline.multi()
pipeline.decrby("gold", 30)
signal_all(paused, signal.SIGSTOP)
try:
    outcome = pipeline.execute()
except redis.RedisError as error:
    outcome = error
signal_all(paused, signal.SIGCONT)
need(isinstance(outcome, redis.RedisError), "the transaction did not fail")
need(until(lambda: ask("GET", "gold", port=DURABLE) == b"70", 30), "the transaction did not run")
finish(not str(outcome).startswith("INDOUBT"), f"the transaction ran, and the program was told: {outcome}")
