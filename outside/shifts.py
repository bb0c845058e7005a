"""Keeps shards shifting between a node's workers, and notes when `status` shows that one has."""

import random
import threading
import time

HOT_S = 2
PIPELINE = 100


class Shifts:
    def __init__(self, load):
        self.load, self.cluster = load, load.cluster
        self.random = random.Random(f"{load.seed}/shifts")
        self.seen, self.workers = [], []
        for work in (self.watch, self.heat):
            threading.Thread(target=work, daemon=True).start()

    def watch(self):
        """A shift gives a shard to another worker of the same node, while every worker lives on."""
        before = {}
        while not self.load.stopping.wait(0.2):
            status = self.cluster.status()
            if not status["healthy"]:
                continue
            workers = [process for process in status["processes"] if process["role"] == "worker"]
            owners = {shard: (worker["node"], worker["pid"]) for worker in workers for shard in worker["shards"]}
            if {worker["pid"] for worker in workers} == {worker["pid"] for worker in self.workers}:
                self.seen += [time.monotonic() for shard, (node, pid) in before.items()
                              if shard in owners and owners[shard][0] == node and owners[shard][1] != pid]
            before, self.workers = owners, workers

    def heat(self):
        """Unchecked reads on all the shards of one worker, and soon of another."""
        while not self.load.stopping.wait(0.05):
            shards = self.random.choice(self.workers)["shards"] if self.workers else []
            reads = [("GET", f"{self.load.tags[shard]}hot") for shard in shards for _ in range(PIPELINE)]
            until = time.monotonic() + HOT_S
            try:
                connection = self.cluster.connect(self.random.randrange(self.cluster.nodes), timeout=1)
                while reads and time.monotonic() < until and not self.load.stopping.wait(0.1):
                    connection.send(*reads)
                    for _ in reads:
                        connection.read()
            except OSError:
                pass
