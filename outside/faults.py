"""The faults. Each does its harm, holds it for a while, and undoes it. A seed fixes their order and their victims."""

import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter

from cluster import Disk, Etcd, drop, host, kill, pause, send_signal, sh

EVERYONE = ["127.0.0.0/8"]


class Faults:
    def __init__(self, cluster, root, seed):
        self.cluster, self.random, self.counts = cluster, random.Random(seed), Counter()
        self.root, self.backups, self.blames = root, [], []
        self.etcd = Etcd(root) if "etcd" in cluster.flags else None
        # The cluster's own directory is a disk too, which holds the coordinator's store.
        self.top = Disk(f"{root}/top.img", cluster.dir)
        self.disks = [Disk(f"{root}/{n}.img", f"{cluster.dir}/node-{n}") for n in range(cluster.nodes)]

    def deck(self):
        deck = [self.kill_worker, self.kill_gateway, self.kill_coordinator, self.kill_several, self.pause_process,
                self.pause_node, self.freeze_disk, self.fill_disk, self.power_off_node, self.power_off_everything,
                self.stop_and_start, self.kill_supervisor, self.kill_during_recovery, self.freeze_then_kill,
                self.power_off_unattended, self.restart_on_full_disk, self.restart_coordinator_on_full_disk,
                self.kill_during_backup]
        if self.cluster.nodes > 1:
            deck += [self.cut_off_node, self.cut_off_from_peers, self.cut_one_way, self.cut_one_pair]
        if self.cluster.flags["copies"] == 2:
            deck += [self.empty_disk, self.old_disk, self.damaged_disk, self.empty_each_disk_in_turn,
                     self.erase_during_restart]
        if self.etcd:
            deck += [self.kill_etcd_member, self.lose_etcd_quorum]
        self.random.shuffle(deck)
        return deck

    def close(self):
        for disk in [*self.disks, self.top]:
            disk.thaw()
        self.cluster.destroy()
        for member in range(3) if self.etcd else []:
            self.etcd.stop(member)

    def hold(self):
        """Shorter than a lease, longer than the bound on loss, or longer than an operation's timeout."""
        time.sleep(self.random.choice([0.3, 0.7, 1.5, 2.5, 6]))

    def node(self):
        return self.random.randrange(self.cluster.nodes)

    def some(self, count, **wanted):
        pids, dice = self.cluster.pids(**wanted), random.Random(self.random.random())
        return dice.sample(pids, min(count, len(pids)))

    def kill_worker(self):
        kill(self.some(1, role="worker"))

    def kill_gateway(self):
        kill(self.some(1, role="gateway"))

    def kill_coordinator(self):
        kill(self.some(self.random.choice([1, 3]), role="coordinator"))

    def kill_several(self):
        kill(self.some(4))

    def kill_during_recovery(self):
        for role in ["worker", "coordinator", "worker", "worker", "coordinator"]:
            kill(self.some(1, role=role))
            time.sleep(self.random.uniform(0, 0.15))

    def paused(self, pids, seconds=None):
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds) if seconds else self.hold()
        send_signal(pids, signal.SIGCONT)

    def pause_process(self):
        for role in ["worker", "coordinator", "gateway"]:
            self.paused(self.some(1, role=role))

    def pause_node(self):
        self.paused(self.cluster.pids(node=self.node()))

    def cut(self, *rules):
        drop(*rules)
        self.hold()
        time.sleep(1)
        drop()

    def cut_off_node(self):
        node = [host(self.node())]
        self.cut((node, EVERYONE), (EVERYONE, node))

    def cut_off_from_peers(self):
        """Clients still reach its gateway, which reaches its own workers: the place to get a stale answer."""
        victim = self.node()
        others = [host(n) for n in range(self.cluster.nodes) if n != victim] + Etcd.HOSTS
        self.cut(([host(victim)], others), (others, [host(victim)]))

    def cut_one_way(self):
        victim = self.node()
        self.cut(([host(n) for n in range(self.cluster.nodes) if n != victim], [host(victim)]))

    def cut_one_pair(self):
        a, b = ([host(n)] for n in self.random.sample(range(self.cluster.nodes), 2))
        self.cut((a, b), (b, a))

    def freeze_disk(self):
        disk = self.random.choice([*self.disks, self.top])
        disk.freeze()
        self.hold()
        disk.thaw()

    def freeze_then_kill(self):
        """The widest loss: answers pile up over disks that take nothing, and then a worker dies."""
        victims = self.some(1, role="worker")
        for disk in self.disks:
            disk.freeze()
        time.sleep(2)
        send_signal(victims, signal.SIGKILL)
        time.sleep(0.5)
        for disk in self.disks:
            disk.thaw()

    def fill_disk(self):
        disk = self.disks[self.node()]
        disk.fill()
        self.hold()
        disk.free()

    def restart_on_full_disk(self):
        """The node starts with no space, after a power cut and again after a kill. Space alone must then heal it."""
        node = self.node()
        self.cluster.wait_healthy()
        self.power_cycle(node, mounted=Disk.fill)
        self.restart_and_free(self.disks[node], node=node)

    def restart_coordinator_on_full_disk(self):
        """This disk also has the supervisor's files and the logs."""
        self.top.fill()
        self.restart_and_free(self.top, role="coordinator")

    def restart_and_free(self, disk, **victims):
        self.hold()
        kill(self.cluster.pids(**victims))
        time.sleep(1)
        self.hold()
        disk.free()
        self.cluster.wait_healthy()

    def kill_during_backup(self):
        self.cluster.wait_healthy()
        began, directory = time.monotonic(), f"{self.root}/backup-{len(self.backups)}"
        command = [self.cluster.binary, "backup", directory, "--dir", self.cluster.dir, "--rate", "2MiB"]
        with subprocess.Popen(command, stdout=sys.stderr) as backup:
            time.sleep(0.3)
            self.kill_worker()
        assert backup.returncode == 0, "the backup failed"
        self.backups.append((began, directory))

    def count_canary(self, disk):
        self.counts["disks that lost power"] += 1
        self.counts["disks that lost an unsynced write"] += disk.lost_its_canary()

    def power_cycle(self, node, unmounted=lambda disk: None, mounted=lambda disk: None):
        """The node vanishes without closing a connection. The supervisor is held so that it cannot refill a bare
        mount point, and the firewall keeps the node away for a while after its disk is back."""
        disk, supervisor = self.disks[node], [self.cluster.up.pid]
        victims = self.cluster.pids(node=node)
        pause(supervisor)
        drop(([host(node)], EVERYONE), (EVERYONE, [host(node)]))
        send_signal(victims, signal.SIGSTOP)
        disk.cut_power()
        kill(victims)
        disk.unmount()
        unmounted(disk)
        disk.mount()
        self.count_canary(disk)
        mounted(disk)
        send_signal(supervisor, signal.SIGCONT)
        time.sleep(self.random.choice([0, 0, 2]))
        drop()

    def power_off_node(self):
        self.cluster.wait_healthy()
        self.power_cycle(self.node())

    def power_off_unattended(self):
        """The supervisor is not held, so it starts the node on a dead disk and then on the bare mount point."""
        node = self.node()
        disk = self.disks[node]
        self.cluster.wait_healthy()
        disk.cut_power()
        kill(self.cluster.pids(node=node))
        sh("umount", "--lazy", disk.path)
        self.hold()
        pause([self.cluster.up.pid])
        kill(self.cluster.pids(node=node))
        disk.mount()
        self.count_canary(disk)
        send_signal([self.cluster.up.pid], signal.SIGCONT)
        self.cluster.wait_healthy()

    def power_off_everything(self):
        pause([self.cluster.up.pid])
        send_signal(self.cluster.children(), signal.SIGSTOP)
        for disk in [*self.disks, self.top]:
            disk.cut_power()
        self.cluster.destroy()
        for disk in [*self.disks, self.top]:
            disk.unmount()
        for disk in [self.top, *self.disks]:
            disk.mount()
            self.count_canary(disk)
        self.cluster.start()

    def stop_and_start(self):
        assert self.cluster.stop(self.random.choice([signal.SIGTERM, signal.SIGINT])) == 0
        self.cluster.start()

    def kill_supervisor(self):
        self.cluster.up.kill()
        self.cluster.up.wait()
        self.cluster.start()

    def bad_disk(self, node, **harm):
        """One node at a time: `healthy` is all that says when the next may go."""
        self.cluster.wait_healthy()
        self.power_cycle(node, **harm)
        self.cluster.wait_healthy()

    def empty_disk(self):
        self.bad_disk(self.node(), unmounted=Disk.format)

    def empty_each_disk_in_turn(self):
        for node in range(self.cluster.nodes):
            self.bad_disk(node, unmounted=Disk.format)

    def erase_during_restart(self):
        """Kill, then delete, as a person would. The new processes may already have the files open."""
        for node in range(self.cluster.nodes):
            self.cluster.wait_healthy()
            kill(self.cluster.pids(node=node))
            time.sleep(self.random.choice([0, 0.02, 0.2]))
            shutil.rmtree(self.disks[node].path, ignore_errors=True)
            time.sleep(1)
        self.cluster.wait_healthy()
        kill(self.cluster.pids(role="worker"))
        self.cluster.wait_healthy()

    def old_disk(self):
        node = self.node()
        disk = self.disks[node]
        disk.freeze()
        sh("cp", "--sparse=always", disk.image, f"{disk.image}.old")
        disk.thaw()
        self.hold()
        self.bad_disk(node, unmounted=lambda disk: shutil.move(f"{disk.image}.old", disk.image))

    def damaged_disk(self):
        dice = random.Random(self.random.random())
        self.bad_disk(self.node(), mounted=lambda disk: damage(disk.path, dice))

    def kill_etcd_member(self):
        self.without_etcd(1)

    def lose_etcd_quorum(self):
        self.without_etcd(2)

    def without_etcd(self, count):
        members = self.random.sample(range(3), count)
        for member in members:
            self.etcd.stop(member)
        self.kill_worker()
        self.hold()
        for member in members:
            self.etcd.start(member)


def damage(directory, dice):
    """Flips a bit in, zeroes part of, truncates or deletes most files."""
    for path in sorted(f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names):
        data = bytearray(open(path, "rb").read())
        at = dice.randrange(len(data.rstrip(b"\0")) or 1)
        harm = dice.choice(["flip", "flip", "zero", "truncate", "delete", "spare"])
        if harm == "delete" or not data:
            os.remove(path)
            continue
        if harm == "flip":
            data[at] ^= 1 << dice.randrange(8)
        elif harm == "zero":
            data[at : at + 4096] = bytes(len(data[at : at + 4096]))
        elif harm == "truncate":
            del data[at:]
        with open(path, "wb") as file:
            file.write(data)
