"""Faults aimed at relays: the workers through which the others reach the coordinators.

A relay is known by the port that it listens on. Each of these faults starts from a quiet cluster and names the workers that
it harms, so that the checker can compare them with those that the coordinator's log gives up on.
"""

import re
import time
from contextlib import contextmanager

from cluster import drop, firewall, host, kill, sh
from faults import EVERYONE, Faults

COORDINATOR, RELAY, FIRST_WORKER = 1, 3, 10
# Longer than the three leases for which a worker may go unheard while others of its node are heard.
CUT_S = 3


def listeners(port):
    """The processes of this machine that listen on `port`, by their address."""
    lines = sh("ss", "-Hntlp", f"sport = :{port}", capture_output=True, text=True).stdout
    return {address: int(pid) for address, pid in re.findall(rf"(\S+):{port} .*?pid=(\d+)", lines)}


class RelayFaults(Faults):
    def deck(self):
        deck = super().deck() + [self.kill_relay, self.kill_every_relay, self.kill_relay_and_leader, self.pause_relay,
                                 self.pause_every_relay, self.cut_off_relay, self.cut_off_every_relay,
                                 self.cut_relay_from_coordinators, self.cut_off_relays_node]
        self.random.shuffle(deck)
        return deck

    @contextmanager
    def harming(self, every=False, whole_node=False, only_links=False):
        """Yields a relay's address and process, or every relay's. With `only_links`, no worker may be given up on."""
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
        self.blames.append((set() if only_links else harmed, rollbacks))

    def name(self, worker):
        return f"worker {int(worker['address'].split(':')[1]) - self.cluster.port - FIRST_WORKER} of node {worker['node']}"

    def require_relaying(self, status, relays):
        """Some workers must be using relays, or these faults prove nothing."""
        links = sh("ss", "-Hntp", "state", "established", f"dport = :{self.cluster.port + RELAY}", capture_output=True, text=True)
        users = set(map(int, re.findall(r"pid=(\d+)", links.stdout))).difference(relays.values())
        assert users & {process["pid"] for process in status["processes"]}, "no worker has a link to a relay"

    def kill_relay(self):
        with self.harming() as relays:
            kill(relays.values())

    def kill_every_relay(self):
        with self.harming(every=True) as relays:
            kill(relays.values())

    def kill_relay_and_leader(self):
        with self.harming() as relays:
            kill([*relays.values(), *self.cluster.pids(role="coordinator", node=self.cluster.status()["leader"])])

    def pause_relay(self):
        with self.harming() as relays:
            self.paused(relays.values(), CUT_S)

    def pause_every_relay(self):
        with self.harming(every=True) as relays:
            self.paused(relays.values(), CUT_S)

    def block(self, *matches):
        firewall(f"{match} drop;" for match in matches)
        time.sleep(CUT_S)
        drop()

    def cut_off_relay(self, every=False):
        with self.harming(every, only_links=True) as relays:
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
