"""An operator's mistakes, made under load: an old store, a store that is deleted, disks that change places, and a clone."""

import os
import shutil
import signal
import time

from cluster import Cluster, kill, pause, send_signal, sh, until
from faults import Faults
from record import tags_of
from resp import code


class Mistakes(Faults):
    def deck(self):
        deck = [self.old_store, self.old_store, self.delete_store, self.swap_disks, self.clone] * 2
        deck += [self.kill_worker, self.power_off_node, self.power_off_everything]
        self.random.shuffle(deck)
        return deck

    def commit(self):
        token = None
        while not isinstance(token, list):
            connection = self.cluster.connect()
            token = connection.call("SESSION", "RETRY", connection.call("SESSION", "NEW"), "INCR", "{mistakes}")

    def copy(self, source, target):
        """A copy of one instant."""
        processes = [self.cluster.up.pid, *self.cluster.children()]
        pause(processes)
        sh("cp", "-a", "--sparse=always", source, target)
        send_signal(processes, signal.SIGCONT)

    def old_store(self):
        """The store comes back as it was one announced commit ago, or a little more. The witnesses have the rest."""
        store, old = (f"{self.cluster.dir}/{name}" for name in ("coordinator", "old"))
        self.cluster.wait_healthy()
        self.copy(store, old)
        self.commit()
        self.cluster.destroy()
        shutil.rmtree(store)
        os.rename(old, store)
        # The copy holds the cluster's secrets too, and a later power cut must not empty them.
        sh("sync", "--file-system", store)
        self.cluster.start()
        self.counts["old stores written again"] += 1

    def delete_store(self):
        """The leader writes it again from memory, and what it wrote is good for a restart."""
        store = f"{self.cluster.dir}/coordinator/store.redb"
        self.cluster.wait_healthy()
        os.remove(store)
        until(lambda: os.path.exists(store), 30, "the store to be written again")
        self.commit()
        kill(self.cluster.pids(role="coordinator"))
        self.counts["stores written again"] += 1

    def swap_disks(self):
        """Two nodes start on each other's disks. Neither may change what it finds."""
        self.cluster.wait_healthy()
        nodes = self.random.sample(range(self.cluster.nodes), 2)
        disks = [self.disks[node] for node in nodes]
        self.exchange(nodes, disks)
        before = [contents(disk.path) for disk in disks]
        send_signal([self.cluster.up.pid], signal.SIGCONT)
        time.sleep(2)
        self.hold()
        assert [contents(disk.path) for disk in disks] == before, "a node changed another's disk"
        self.exchange(nodes, disks)
        send_signal([self.cluster.up.pid], signal.SIGCONT)
        self.counts["swapped disks left alone"] += 2
        self.cluster.wait_healthy()

    def exchange(self, nodes, disks):
        """Leaves the supervisor paused. `status` may not yet list a process that it has just started."""
        pause([self.cluster.up.pid])
        listed = {p["pid"]: p for p in self.cluster.status()["processes"]}
        kill([pid for pid in self.cluster.children()
              if pid not in listed or listed[pid]["node"] in nodes and listed[pid]["role"] == "worker"])
        for disk in disks:
            # A supervisor may hold its node's directory open.
            sh("umount", "--lazy", disk.path)
        disks[0].image, disks[1].image = disks[1].image, disks[0].image
        for disk in disks:
            disk.mount()

    def clone(self):
        """A copy of the whole cluster runs beside it. The checker would find the clone's writes, which nobody recorded."""
        self.cluster.wait_healthy()
        clone = Cluster(self.cluster.binary, f"{self.root}/clone", **(self.cluster.flags | dict(port=9000)))
        self.copy(self.cluster.dir, clone.dir)
        try:
            theirs, ours = clone.start().connect(offset=5), self.cluster.connect()
            for tag in tags_of(clone):
                assert isinstance(theirs.call("RPUSH", f"{tag}a", "clone"), int)
            self.cluster.wait_healthy()
            for maker, other in [(theirs, ours), (ours, theirs)]:
                reply = other.call("SESSION", "DO", maker.call("SESSION", "NEW"), "GET", "{mistakes}")
                assert code(reply) == "BADTOKEN", f"a token crossed between a cluster and its clone: {reply}"
            self.kill_coordinator()
            self.hold()
            self.counts["clones"] += 1
        finally:
            clone.destroy()
        shutil.rmtree(clone.dir)


def contents(directory):
    return {f"{parent}/{name}": hash(open(f"{parent}/{name}", "rb").read()) for parent, _, names in os.walk(directory) for name in names}
