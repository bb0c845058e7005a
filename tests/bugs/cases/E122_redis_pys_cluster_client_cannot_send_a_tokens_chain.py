"""Through `redis.RedisCluster`, a token's chain, transaction or script fails with "TTL exhausted" for most keys, every time.

Promise: "token commands and chains are routed by their first key". This client works unmodified, and with tokens.
With w workers, only about one key in w can be reached.

Trigger: `SESSION DO token CHAIN ...` as docs/clients.md gives it, or TRANSACTION, or EVAL. No fault.

--control sends `SESSION DO token INCR key`.
"""

import redis
from rig.case import CONTROL, finish_timed
from rig.client import CLUSTER_FAST, FAST, Client, address
from rig.cluster import start_fleet
from rig.slots import key_at, slots, workers

start_fleet(1, 12, workers=4)
ranges, client = slots(), redis.RedisCluster(address(0), CLUSTER_FAST)
failures, calls = [], 0
for key in [key_at(ranges, worker, "gold:") for worker in workers(ranges)]:
    client.set(key, 100)
    for command in [
        ("CHAIN", 3, "DEBIT", key, 30, 3, "INCRBY", "gold:{bob}", 30),
        ("TRANSACTION", 2, "INCR", key, 2, "INCR", key),
        ("EVAL", "return redis.call('incr', KEYS[1])", 1, key),
    ]:
        calls += 1
        try:
            client.execute_command("SESSION", "DO", Client(FAST, address(0))("SESSION", "NEW"), *(("INCR", key) if CONTROL else command))
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            failures.append(f"{command[0]}: {error}")
finish_timed(bool(failures), f"{len(failures)} of {calls} calls failed on a healthy cluster {sorted(set(failures))}")
