"""Promise: a node that stops "lets a pipeline that has written run to its end. So a stock client has nothing to repeat". B61 is listed as
fixed.

Trigger: default redis-py sends one pipeline of 6,000 INCRs, while its node is restarted cleanly. The client's process is held up for 0.4
s between two of its sends, as by a garbage collector or another thread. (redis-py sends a pipeline in pieces of 6 kB, each of whole
commands.) The gateway takes the pause for the pipeline's end, and closes. redis-py sends all of it again, and returns with no error. The
control has the same restart, and no pause.
"""

import socket
import time

import redis
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, address, settled
from rig.cluster import Fleet

fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=6).start()
need(fleet.healthy(60), "the cluster did not start")


class Connection(redis.Connection):
    """As redis-py's own, but for the pause. A new connection reaches another node, as through a load balancer."""

    def send_packed_command(self, command, check_health=True):
        if len(command) < 5 or isinstance(command, (bytes, str)) or self.host != address(2):
            return super().send_packed_command(command, check_health)

        def pieces():
            for n, piece in enumerate(command):
                if n == 2:
                    fleet.running[2].terminate()
                    self.host = address(1)
                if n >= 2 and not CONTROL and not paused and not is_open():
                    paused.append(n)
                    time.sleep(0.4)
                elif n >= 2:
                    time.sleep(0.02)
                yield piece

        super().send_packed_command(pieces(), check_health)


def is_open():
    try:
        socket.create_connection((address(2), DURABLE), 1).close()
        return True
    except OSError:
        return False


paused, COUNT = [], 6000
pipeline = redis.Redis(address(2), DURABLE)
pipeline.connection_pool.connection_class = Connection
pipeline = pipeline.pipeline(transaction=False)
for _ in range(COUNT):
    pipeline.incr("gold")
try:
    outcome = f"{len(pipeline.execute())} replies and no error"
except redis.RedisError as error:
    outcome = repr(error)[:80]
need(CONTROL or paused, "the stop did not begin during the pipeline")
gold = int(settled(0, "GET", "gold"))
finish(gold > COUNT, f"{COUNT} INCRs left {gold}, and the client got {outcome}")
