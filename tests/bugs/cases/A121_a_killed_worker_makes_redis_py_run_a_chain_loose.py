"""If a worker dies under redis-py's chain, the library runs its steps loose, so the credit commits without the debit.

Promise: P73, a chain is whole or absent. P74: nothing runs after a failed condition. P8. The old form is refused,
and its steps must not run either.

Trigger: a buyer with no gold sends a chain in both forms to one `target_nodes`, and one worker process is killed before it answers.
That worker is also the client's default node, which it asks for a command's keys.
--control lets the worker go on.
"""

import signal
import threading

import redis
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, chain_of, settled
from rig.cluster import start_fleet
from rig.processes import signal_all
from rig.slots import key_at, slots, workers

fleet = start_fleet(3, 12, etcd=True)
ranges = slots(0, CLUSTER_DURABLE)
client = redis.RedisCluster(address(0), CLUSTER_DURABLE)
node = next(it for it in range(3) if address(it) == client.get_default_node().host)
buyer, seller = key_at(ranges, workers(ranges)[node], "buyer:"), key_at(ranges, workers(ranges)[node - 1], "seller:")
for key in buyer, seller:
    client.set(key, 0)
pipeline = client.pipeline()
steps = ("DEBIT", buyer, 30), ("INCRBY", seller, 30)
for command in chain_of(*steps), ("MULTI", "CHAIN"), *steps, ("EXEC",):
    pipeline.execute_command(*command, target_nodes=client.get_node_from_key(buyer))
worker = fleet.pids(node, "worker")
signal_all(worker, signal.SIGSTOP)  # So that the chain is surely on its way when the worker dies.
threading.Timer(0.2, signal_all, [worker, signal.SIGCONT if CONTROL else signal.SIGKILL]).start()
try:
    outcome = pipeline.execute()
except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
    outcome = f"{type(error).__name__}: {error}"
gold = settled(0, "MGET", buyer, seller)
need(isinstance(gold, list), f"the gold cannot be read: {gold}")
finish(gold != [b"0", b"0"], f"the buyer and the seller had no gold, and now have {gold}; the chain gave {outcome}")
