"""Unmodified BullMQ, rq and socket.io in database 1, on the fast and durable ports, through rollbacks."""

import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import redis
import rq  # type: ignore[import-not-found, unused-ignore]
import rq_jobs
from rig import DURABLE, FAST, HERE, HOST, PATIENCE_S, Cluster, eventually

ROLLBACKS = 2
OTHER_HOST = "127.0.0.11"


class Libraries(unittest.TestCase):
    def start(self, port: int) -> int:
        """Nobody waits for a commit on the fast port, so there each kill finds plenty to lose."""
        self.cluster = Cluster(self, "--checkpoint-ms=150", "--on-crash=rollback", "--op-timeout-ms=30000")
        return int(self.cluster.port) + port

    def roll_back(self) -> None:
        """Kills the worker that holds database 1."""
        for worldline in range(2, 2 + ROLLBACKS):
            time.sleep(0.4)
            os.kill(self.cluster.pid("worker", 1), signal.SIGKILL)
            eventually("a rollback", partial(self.has_healed, worldline))

    def has_healed(self, worldline: int) -> bool:
        status = self.cluster.status()
        return bool(status["healthy"] and status["worldline"] >= worldline)

    def run_through_rollbacks(self, *program: object) -> Any:
        command = ["node", *map(str, program)]
        node = self.enterContext(subprocess.Popen(command, cwd=HERE, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(node.kill)
        assert node.stdout
        self.assertEqual(node.stdout.readline(), "working\n")
        self.roll_back()
        return json.loads(node.communicate(timeout=PATIENCE_S)[0])

    def check_jobs(self, port: int, accepted: list[int], done: list[int], last: list[int]) -> None:
        lost, repeated = set(accepted) - set(done), len(done) - len(set(done))
        print(f"{len(accepted)} accepted, {len(lost)} lost, {repeated} run twice", end=" ", file=sys.stderr)
        self.assertLessEqual(set(last), set(done))
        if port == DURABLE:
            self.assertEqual(sorted(done), sorted(accepted))

    def bullmq(self, port: int) -> None:
        self.check_jobs(port, **self.run_through_rollbacks("bullmq.mjs", HOST, self.start(port)))

    def rq(self, port: int) -> None:
        url = f"redis://{HOST}:{self.start(port)}/1"
        done_file, accepted, numbers = Path(self.cluster.dir, "done"), [], itertools.count()
        command = [str(Path(sys.executable).with_name("rq")), "worker", "--quiet", "--with-scheduler", "--url", url]
        workers = [self.enterContext(subprocess.Popen(command, cwd=HERE, process_group=0)) for _ in range(3)]
        for worker in workers:
            self.addCleanup(os.killpg, worker.pid, signal.SIGKILL)
        queue, is_over = rq.Queue(connection=self.enterContext(redis.from_url(url))), threading.Event()

        def add() -> Any:
            job = queue.enqueue(rq_jobs.note, str(done_file), number := next(numbers))
            accepted.append(number)
            return job

        def keep_adding() -> None:
            while not is_over.wait(0.02):
                add()

        with ThreadPoolExecutor() as threads:
            adding = threads.submit(keep_adding)
            try:
                eventually("the first job", done_file.exists)
                self.roll_back()
            finally:
                is_over.set()
            adding.result()
        last = [add() for _ in range(10)]
        eventually("the last jobs' results", lambda: all(job.return_value(refresh=True) == job.args[1] for job in last))
        self.assertEqual([worker.poll() for worker in workers], [None] * len(workers))
        # We do not wait for a clean stop: rq's often takes a minute, joining a thread that sleeps in redis-py.
        if port == DURABLE:
            eventually("every job's end", lambda: queue.finished_job_registry.count == len(accepted))
        self.check_jobs(port, accepted, list(map(int, done_file.read_text().split())), accepted[-len(last) :])

    def socket_io(self, port: int) -> None:
        result = self.run_through_rollbacks("socketio.mjs", self.start(port), HOST, OTHER_HOST)
        heard, last = result["heard"], result["last"]
        self.assertEqual(heard, sorted(set(heard)))
        self.assertEqual((heard[-len(last) :], result["sockets"]), (last, 2))

    def test_bullmq_loses_and_repeats_no_job_on_the_durable_port(self) -> None:
        self.bullmq(DURABLE)

    def test_bullmq_keeps_working_on_the_fast_port(self) -> None:
        self.bullmq(FAST)

    def test_rq_loses_and_repeats_no_job_on_the_durable_port(self) -> None:
        self.rq(DURABLE)

    def test_rq_keeps_working_on_the_fast_port(self) -> None:
        self.rq(FAST)

    def test_socket_io_keeps_broadcasting_on_the_durable_port(self) -> None:
        self.socket_io(DURABLE)

    def test_socket_io_keeps_broadcasting_on_the_fast_port(self) -> None:
        self.socket_io(FAST)
