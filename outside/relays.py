"""Faults aimed at relays: the workers through which the others reach the coordinators.

A relay is known by the port that it listens on. Each of these faults starts from a quiet cluster and names the workers that
it harms, so that the checker can compare them with those that the coordinator's log gives up on.
"""

import os
import re
import time
from contextlib import contextmanager

from cluster import drop, firewall, host, kill, sh, until
from faults import EVERYONE, Faults
from record import tags_of
from resp import code

COORDINATOR, RELAY, FIRST_WORKER = 1, 3, 10
# Longer than the three leases for which a worker may go unheard while others of its node are heard.
CUT_S = 3
# A relay shares its address with workers, so the firewall can single it out only if its packets are marked.
MARKER = """
#define _GNU_SOURCE
#include <netinet/in.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    char thread[16];
    int mark = 7;
    if (!prctl(PR_GET_NAME, thread) && !strcmp(thread, "relay")) setsockopt(socket, SOL_SOCKET, SO_MARK, &mark, sizeof mark);
    return syscall(SYS_connect, socket, address, length);
}
"""
# For commits to find a way round the relays, and then for how long they must go on.
DETOUR_S, STRANDED_S = 5, 8


def listeners(port):
    """The processes of this machine that listen on `port`, by their address."""
    lines = sh("ss", "-Hntlp", f"sport = :{port}", capture_output=True, text=True).stdout
    return {address: int(pid) for address, pid in re.findall(rf"(\S+):{port} .*?pid=(\d+)", lines)}


def marking(path):
    """The environment in which a thread named `relay` marks the connections that it opens."""
    sh("cc", "-shared", "-fPIC", "-xc", "-o", path, "-", input=MARKER, text=True)
    return dict(LD_PRELOAD=path)


def commits(cluster):
    """Whether a write to every shard is committed within a second of the last."""
    try:
        connection, tags = cluster.connect(cluster.nodes - 1, timeout=2), tags_of(cluster, "probe")
        connection.send(*(("INCR", tag) for tag in tags), ("SESSION", "WAIT", 1000))
        return not any(code(connection.read()) for _ in tags) and connection.read() == len(tags)
    except OSError:
        return False


def strand_relays(cluster):
    """Every relay answers its workers, and none reaches a coordinator, though all else does. Commits must go on."""
    firewall([f"meta mark 7 tcp dport {cluster.port + COORDINATOR} counter drop;"])
    try:
        until(lambda: commits(cluster), DETOUR_S, "a commit while no relay reaches a coordinator")
        # This outlasts the 5 s after which a worker tries the relays again.
        started = time.monotonic()
        while time.monotonic() < started + STRANDED_S:
            until(lambda: commits(cluster), DETOUR_S, "commits to go on while no relay reaches a coordinator")
            time.sleep(0.1)
        assert not re.search(r"packets 0\b", sh("nft", "list", "ruleset", capture_output=True, text=True).stdout), "no packet was marked"
    finally:
        drop()


class RelayFaults(Faults):
    def deck(self):
        deck = super().deck() + [self.kill_relay, self.kill_every_relay, self.kill_relay_and_leader, self.pause_relay,
                                 self.pause_every_relay, self.cut_off_relay, self.cut_off_every_relay,
                                 self.cut_relay_from_coordinators, self.cut_off_relays_node]
        self.random.shuffle(deck)
        return deck

    @contextmanager
    def harming(self, every=False, whole_node=False, is_free=False):
        """Yields a relay's address and process, or every relay's. With `is_free`, no worker may be given up on."""
        self.cluster.wait_healthy()
        # A fault that has just ended may still be reported.
        time.sleep(2)
        before, relays = self.cluster.wait_healthy(), listeners(self.cluster.port + RELAY)
        self.require_relaying(before, relays)
        if not every:
            relays = dict([self.random.choice(sorted(relays.items()))])
        workers = [process for process in before["processes"] if process["role"] == "worker"]
        harmed = {self.name(worker) for worker in workers
                  if worker["pid"] in relays.values() or whole_node and host(worker["node"]) in relays}
        yield relays
        time.sleep(2)
        after = self.cluster.wait_healthy()
        with open(f"{self.cluster.dir}/logs/tidemark.log", errors="replace") as log:
            reasons = {int(line): why for why, line in re.findall(r"rolling back, because (.*) worldline=(\d+)", log.read())}
        rollbacks = [reasons.get(line, "no reason") for line in range(before["worldline"] + 1, after["worldline"] + 1)]
        self.blames.append((set() if is_free else harmed, rollbacks))

    def recovers(self):
        """Whether a worker that is killed or paused must cost no rollback."""
        return self.cluster.flags["on_crash"] == "recover"

    def name(self, worker):
        return f"worker {int(worker['address'].split(':')[1]) - self.cluster.port - FIRST_WORKER} of node {worker['node']}"

    def require_relaying(self, status, relays):
        """Some workers must be using relays, or these faults prove nothing."""
        links = sh("ss", "-Hntp", "state", "established", f"dport = :{self.cluster.port + RELAY}", capture_output=True, text=True)
        users = set(map(int, re.findall(r"pid=(\d+)", links.stdout))).difference(relays.values())
        assert users & {process["pid"] for process in status["processes"]}, "no worker has a link to a relay"

    def kill_relay(self):
        with self.harming(is_free=self.recovers()) as relays:
            kill(relays.values())

    def kill_every_relay(self):
        with self.harming(every=True, is_free=self.recovers()) as relays:
            kill(relays.values())

    def kill_relay_and_leader(self):
        with self.harming() as relays:
            kill([*relays.values(), *self.cluster.pids(role="coordinator", node=self.cluster.status()["leader"])])

    def pause_relay(self):
        with self.harming(is_free=self.recovers()) as relays:
            self.paused(relays.values(), CUT_S)

    def pause_every_relay(self):
        with self.harming(every=True, is_free=self.recovers()) as relays:
            self.paused(relays.values(), CUT_S)

    def block(self, *matches):
        firewall(f"{match} drop;" for match in matches)
        time.sleep(CUT_S)
        drop()

    def cut_off_relay(self, every=False):
        with self.harming(every, is_free=True) as relays:
            addresses, port = f"{{ {','.join(relays)} }}", self.cluster.port + RELAY
            self.block(f"ip daddr {addresses} tcp dport {port}", f"ip saddr {addresses} tcp sport {port}")

    def cut_off_every_relay(self):
        self.cut_off_relay(every=True)

    def cut_relay_from_coordinators(self):
        """It goes on taking what it cannot pass on."""
        with self.harming(whole_node=True) as (address,):
            self.block(f"ip saddr {address} tcp dport {self.cluster.port + COORDINATOR}")

    def cut_off_relays_node(self):
        with self.harming(whole_node=True) as (address,):
            drop(([address], EVERYONE), (EVERYONE, [address]))
            time.sleep(CUT_S)
            drop()


class CrowdFaults(RelayFaults):
    """One more fault, which needs the relays to mark their packets. A crowd is slow to refill, so it leaves most of the faults
    of a single disk to the other shapes."""

    LEFT_OUT = re.compile("full_disk|fill_disk|old_disk|damaged_disk|in_turn|erase|unattended")

    def __init__(self, cluster, root, seed):
        super().__init__(cluster, root, seed)
        os.environ.update(marking(f"{root}/marker.so"))

    def deck(self):
        deck = [fault for fault in super().deck() if not self.LEFT_OUT.search(fault.__name__)] + [self.strand_every_relay]
        self.random.shuffle(deck)
        return deck

    def strand_every_relay(self):
        with self.harming(every=True, is_free=True):
            strand_relays(self.cluster)
