"""A clean restart under a client's load."""

import time

from .case import too_slow
from .cluster import Cluster, start

# In seconds: how long a stopping gateway waits for a client.
OPEN_TIMEOUT = 9


class Restart:
    def __init__(self, cluster: Cluster) -> None:
        began = time.monotonic()
        cluster.stop()
        self._stop_took = time.monotonic() - began
        start(cluster)

    def need_unhurried(self) -> None:
        """For a bug in which a gateway leaves its client early. What follows if it runs out of time is open bug A167."""
        if self._stop_took >= OPEN_TIMEOUT:
            too_slow(f"the stop ran out of time, after {self._stop_took:.1f} s")
