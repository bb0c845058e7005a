"""A clean restart under a client's load."""

import time

from .cluster import Cluster, start

# In seconds: how long a stopping gateway waits for a client.
OPEN_TIMEOUT = 9


class Restart:
    def __init__(self, cluster: Cluster) -> None:
        began = time.monotonic()
        cluster.stop()
        # What a client repeats after that is open bug A167, which a stall can set off.
        self.ran_out_of_time = time.monotonic() - began >= OPEN_TIMEOUT
        start(cluster)
