"""Faults that must cost nothing: workers of a healthy cluster die or are paused under `--on-crash recover`, or run long commands."""

import signal
import time

from cluster import is_dead, kill, send_signal, until
from faults import Faults
from resp import code

# The promise holds if no other fault comes within a second.
APART_S = 1.1
# A worker is killed once it has been paused for half a second, so several of these race with that.
PAUSES_S = [0.2, 0.45, 0.5, 0.55, 0.6, 0.7, 1.5, 4]


class Crashes(Faults):
    def deck(self):
        deck = [self.kill_one, self.kill_two, self.kill_a_nodes_workers, self.kill_every_worker,
                self.pause_one, self.pause_two, self.pause_every_worker, self.kill_one_and_pause_another] * 3
        deck += [self.run_long_commands]
        self.random.shuffle(deck)
        return deck

    def workers(self, count=1000, **wanted):
        self.cluster.wait_healthy()
        time.sleep(APART_S)
        self.cluster.wait_healthy()
        return self.some(count, role="worker", **wanted)

    def harm(self, killed=(), paused=()):
        send_signal(paused, signal.SIGSTOP)
        kill(killed)
        if paused:
            time.sleep(seconds := self.random.choice(PAUSES_S))
            send_signal(paused, signal.SIGCONT)
            assert seconds < 1 or all(map(is_dead, paused)), f"a worker was left paused for {seconds} s"
            time.sleep(0.2)
        dead = {pid for pid in [*killed, *paused] if is_dead(pid)}
        self.counts["workers killed"] += len(killed)
        self.counts["paused workers replaced"] += len(dead) - len(killed)
        until(lambda: dead.isdisjoint(p["pid"] for p in self.cluster.wait_healthy()["processes"]), 30, "new workers")

    def kill_one(self):
        self.harm(killed=self.workers(1))

    def kill_two(self):
        self.harm(killed=self.workers(2))

    def kill_a_nodes_workers(self):
        self.harm(killed=self.workers(node=self.node()))

    def kill_every_worker(self):
        self.harm(killed=self.workers())

    def pause_one(self):
        self.harm(paused=self.workers(1))

    def pause_two(self):
        self.harm(paused=self.workers(2))

    def pause_every_worker(self):
        self.harm(paused=self.workers())

    def kill_one_and_pause_another(self):
        first, second = self.workers(2)
        self.harm(killed=[first], paused=[second])

    def run_long_commands(self):
        """Each transaction passes the bound on work, so it runs for as long as any may, and is then undone."""
        workers, key = self.workers(), "{long}set"
        connection = self.cluster.connect(timeout=60)
        for start in range(0, 200_000, 10_000):
            assert connection.call("SADD", key, *range(start, start + 10_000)) == 10_000
        for _ in range(3):
            commands = [("MULTI",), ("SADD", key, "extra"), *[("SUNIONSTORE", f"{key}{n % 2}", key, key) for n in range(100)], ("EXEC",)]
            connection.send(*commands)
            reply = [connection.read() for _ in commands][-1]
            assert code(reply) == "ERR" and "too much work" in reply.text, f"a transaction past the bound got {reply}"
            assert [connection.call("SCARD", key), connection.call("EXISTS", f"{key}0", f"{key}1")] == [200_000, 0]
            self.counts["transactions that were too much work"] += 1
        assert connection.call("DEL", key) == 1
        assert not any(map(is_dead, workers)), "a worker was killed for running a long command"
