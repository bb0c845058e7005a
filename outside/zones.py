"""Faults of whole zones, and a machine that stays slow. Every shard must commit while each lasts."""

import time

from cluster import drop, firewall, host, kill, until
from faults import EVERYONE, Faults
from pools import PORTS
from record import tags_of
from resp import code

LOST_PERCENT = 20


class ZoneFaults(Faults):
    def deck(self):
        deck = [self.cut_off_zone, self.cut_zone_from_peers] * 3 + [self.lose_packets, self.kill_during_backup, self.power_off_node]
        deck += [self.lose_zone] * 2
        self.random.shuffle(deck)
        return deck

    def at_rest(self):
        """The world-line, once the last fault can no longer change it."""
        self.cluster.wait_healthy()
        time.sleep(2)
        return self.cluster.wait_healthy()["worldline"]

    def every_shard_commits(self, node):
        connection = self.cluster.connect(node, offset=PORTS["durable"])
        connection.send(*(("INCR", f"{tag}probe") for tag in tags_of(self.cluster)))
        return not any([code(connection.read()) for _ in range(self.cluster.flags["shards"])])

    def without_zone(self, is_total, is_killed=False):
        nodes, zones = self.cluster.nodes, self.cluster.flags["zones"]
        before, zone = self.at_rest(), self.random.randrange(zones)
        inside, outside = ([n for n in range(nodes) if (n * zones // nodes == zone) == is_in] for is_in in (True, False))
        victims, others = [*map(host, inside)], EVERYONE if is_total else [*map(host, outside), *self.etcd.HOSTS]
        doomed = [pid for node in inside for pid in self.cluster.pids(node=node)] if is_killed else []
        drop((victims, others), (others, victims))
        kill(doomed)
        until(lambda: self.every_shard_commits(outside[0]), 30, f"every shard to commit without zone {zone}")
        self.hold()
        drop()
        rollbacks = self.at_rest() - before
        assert rollbacks <= 1, f"zone {zone} cost {rollbacks} rollbacks"
        self.counts["zones cut off"] += 1

    def cut_off_zone(self):
        self.without_zone(is_total=True)

    def cut_zone_from_peers(self):
        self.without_zone(is_total=False)

    def lose_zone(self):
        """Its processes die unseen, and those that replace them are cut off."""
        self.without_zone(is_total=True, is_killed=True)

    def lose_packets(self):
        before = self.at_rest()
        node = self.random.choice(self.cluster.wait_healthy()["shards"])["node"]
        firewall([f"ip saddr {host(node)} ip daddr != {host(node)} numgen random mod 100 < {LOST_PERCENT} drop;"])

        def is_named_and_empty():
            status = self.cluster.status()
            return f"node {node} is slow" in str(status) and all(shard["node"] != node for shard in status["shards"])

        until(is_named_and_empty, 30, f"slow node {node} to be named, and to lose its shards")
        drop()
        rollbacks = self.at_rest() - before
        assert not rollbacks, f"slow node {node} cost {rollbacks} rollbacks"
        self.counts["slow machines emptied"] += 1
