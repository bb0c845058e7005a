"""Unmodified pools and shared connections on the fast and durable ports, through rollbacks."""

import json
import os
import signal
import subprocess
import threading
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import redis

from rig import DURABLE, FAST, HERE, HOST, Cluster, connect, eventually

ROLLBACKS = 3
# Every kill finds plenty that is answered and not committed.
SLOW_COMMITS = ["--checkpoint-ms", "150", "--min-checkpoint-ms", "150", "--on-crash", "rollback"]
PLAYERS = 16


def trade_with_pool(port, is_over):
    """Threads share one default pool. Returns each trade's key and reply, or error, in order for each player."""
    pool = redis.Redis(HOST, port)

    def play(player):
        log = []
        while not is_over.is_set():
            for key in f"py:debits:{player}:{{a}}", f"py:credits:{player}:{{b}}":
                try:
                    log.append((key, pool.incr(key)))
                except redis.ResponseError as error:
                    log.append((key, "TRYAGAIN" if isinstance(error, redis.exceptions.TryAgainError) else str(error)))
            time.sleep(0.005)
        return log

    with pool, ThreadPoolExecutor(PLAYERS) as threads:
        return [entry for log in threads.map(play, range(PLAYERS)) for entry in log]


def trade_with_ioredis(port, is_over):
    command = ["node", HERE / "trades.mjs", HOST, str(port), str(PLAYERS)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as node:
        is_over.wait()
        return json.loads(node.communicate()[0])


class ThroughRollbacks(unittest.TestCase):
    def run_trades(self, offset):
        """Returns the results for each key, how many of its commands are in doubt, and its final value."""
        cluster, is_over = Cluster(self, *SLOW_COMMITS), threading.Event()
        watcher = self.enterContext(redis.Redis(HOST, cluster.port + FAST))

        def expect_progress():
            keys = [f"{library}:credits:{player}:{{b}}" for library in ("py", "js") for player in range(PLAYERS)]
            counts = lambda: [int(count or 0) for count in watcher.mget(keys)]
            before = counts()
            eventually("every player to trade", lambda: all(now > then + 1 for now, then in zip(counts(), before)))

        with ThreadPoolExecutor() as threads:
            runs = [threads.submit(run, cluster.port + offset, is_over) for run in (trade_with_pool, trade_with_ioredis)]
            try:
                for turn in range(ROLLBACKS):
                    expect_progress()
                    os.kill(cluster.pid("worker", turn % 2), signal.SIGKILL)
                    eventually("a rollback", lambda: (it := cluster.status())["healthy"] and it["worldline"] > turn + 1)
                expect_progress()
            finally:
                is_over.set()
        results, in_doubt = {}, Counter()
        for key, reply in (entry for run in runs for entry in run.result()):
            if isinstance(reply, int):
                results.setdefault(key, []).append(reply)
            else:
                self.assertRegex(reply, "^(TRYAGAIN|INDOUBT)")
                in_doubt[key] += reply.startswith("INDOUBT") and "this attempt failed" not in reply
        return results, in_doubt, {key: int(watcher.get(key)) for key in results}

    def test_on_the_durable_port_every_answer_is_final_and_every_command_runs_once(self):
        results, in_doubt, final = self.run_trades(DURABLE)
        for key, counts in results.items():
            self.assertEqual(counts, sorted(set(counts)), f"{key} went back")
            self.assertIn(final[key] - len(counts), range(in_doubt[key] + 1), key)
            self.assertGreaterEqual(final[key], counts[-1], key)

    def test_on_the_fast_port_writes_are_lost_but_none_runs_twice_and_no_client_is_stuck(self):
        results, in_doubt, final = self.run_trades(FAST)
        for key, counts in results.items():
            self.assertLessEqual(final[key], len(counts) + in_doubt[key], key)
        self.assertLess(sum(final.values()), sum(map(len, results.values())), "no rollback took anything")


class Waits(unittest.TestCase):
    def test_a_wait_succeeds_only_on_the_durable_port_where_no_result_is_lost(self) -> None:
        cluster = Cluster(self, "--checkpoint-ms", "2000", "--max-loss-ms", "30000", "--on-crash", "rollback")
        worker = cluster.pid("worker", 1)
        fast, durable = (self.enterContext(redis.Redis(HOST, cluster.port + offset)) for offset in (FAST, DURABLE))
        self.assertEqual(durable.pipeline(transaction=False).set("{a}", 1).waitaof(1, 0, 0).execute(), [True, [1, 0]])
        self.assertEqual(fast.incr("{a}"), 2)
        os.kill(worker, signal.SIGKILL)
        self.assertEqual(durable.get("{a}"), b"1")
        with self.assertRaisesRegex(redis.ResponseError, "^the fast ports cannot confirm"):
            fast.waitaof(1, 0, 0)
