"""Each rule is tried on the blocking client and on the asyncio one, against real processes."""

import asyncio
import os
import runpy
import signal
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

import redis
from cluster import Cluster

import tidemark
import tidemark.asyncio

EXAMPLE = Path(__file__).parents[3] / "examples" / "trade.py"
# A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long.
RARE_CHECKPOINTS = ("--checkpoint-ms", "1500", "--max-loss-ms", "20000")


class Awaiting:
    """Makes an asyncio client or session look like a blocking one."""

    def __init__(self, inner, loop):
        self.inner, self._loop = inner, loop

    def __getattr__(self, name):
        attribute = getattr(self.inner, name)

        def call(*args):
            result = self._loop.run_until_complete(attribute(*args))
            is_session = isinstance(result, tidemark.asyncio.Session)
            return Awaiting(result, self._loop) if is_session else result

        return call if callable(attribute) else attribute


class Rules:
    def start(self, *options, **client_options):
        self.cluster = Cluster(*options)
        self.addCleanup(self.cluster.stop)
        self.client = self.connect(*self.cluster.urls, **client_options)
        self.addCleanup(self.client.close)
        return self.client.session()

    def pause(self, role, node):
        pid = self.cluster.pid(role, node)
        os.kill(pid, signal.SIGSTOP)
        # The signal is sent at once, but each thread stops only when it next runs.
        while not all(
            ") T " in stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat")
        ):
            time.sleep(0.001)
        return lambda: os.kill(pid, signal.SIGCONT)

    def test_a_failed_command_takes_a_number_and_a_refused_one_does_not(self):
        session = self.start()
        self.assertEqual(session.execute("SET", "gold", 5), b"OK")
        with self.assertRaises(tidemark.CommandError) as failed:
            session.execute("DEBIT", "gold", 6)
        self.assertEqual(failed.exception.code, "INSUFFICIENT")
        with self.assertRaises(redis.ResponseError):
            session.execute("MGET", "{a}", "{b}")
        self.assertTrue(session.wait_committed())
        resumed = self.client.resume(session.token)
        self.assertEqual((session.issued, resumed.issued, resumed.committed), (2, 2, 2))
        with self.assertRaises(tidemark.BadTokenError):
            self.client.resume("forged")

    def test_an_errors_code_is_not_taken_from_its_words(self):
        with self.assertRaises(tidemark.CommandError) as failed:
            self.start().execute("ZADD", "board", "NX", "XX", 1, "ann")
        self.assertEqual(failed.exception.code, "ERR")

    def test_a_killed_gateway_costs_nothing_and_repeats_nothing(self):
        session = self.start()
        killer = threading.Timer(0.02, os.kill, [self.cluster.pid("gateway", 0), signal.SIGKILL])
        killer.start()
        count = after_kill = 0
        while after_kill < 600:
            count += 1
            self.assertEqual(session.execute("INCR", "n"), count)
            after_kill += not killer.is_alive()

    def test_a_command_stuck_in_a_paused_gateway_takes_effect_once(self):
        session = self.start(socket_timeout=2)
        wake = self.pause("gateway", 0)
        self.assertEqual([session.execute("INCR", key) for key in ("{a}", "{b}")], [1, 1])
        wake()
        with redis.Redis.from_url(self.cluster.urls[0]) as woken:
            self.assertEqual(woken.get("{a}"), b"1")
        self.assertEqual(session.execute("INCR", "{a}"), 2)

    def test_a_session_in_doubt_does_nothing_else_until_it_is_resolved(self):
        session = self.start(socket_timeout=2, patience_s=0)
        wakers = [self.pause("gateway", node) for node in range(2)]
        for command in (("INCR", "n"), ("GET", "n")):
            with self.assertRaises(tidemark.InDoubtError) as doubt:
                session.execute(*command)
            self.assertEqual(doubt.exception.command, ("INCR", "n"))
        for wake in wakers:
            wake()
        self.assertEqual((session.resolve(), session.execute("GET", "n")), (1, b"1"))

    def test_an_error_in_connecting_does_not_settle_a_command_in_doubt(self):
        self.start()
        sound, other = self.cluster.urls
        client = self.connect(sound, f"{other}/1", socket_timeout=2, patience_s=0)
        self.addCleanup(client.close)
        session = client.session()
        wake = self.pause("gateway", 0)
        self.assertRaises(tidemark.InDoubtError, session.execute, "INCR", "n")
        wake()
        self.assertEqual((session.resolve(), session.execute("GET", "n")), (1, b"1"))

    def test_a_killed_worker_raises_a_rollback_that_lists_the_lost_commands(self):
        session = self.start(*RARE_CHECKPOINTS)
        worker = self.cluster.pid("worker", 1)
        session.execute("SET", "{a}", 1)
        session.wait_committed()
        commands = [("INCRBY", "{a}", 10), ("SET", "{b}", 2)]
        for command in commands:
            session.execute(*command)
        os.kill(worker, signal.SIGKILL)
        for call in (session.wait_committed, lambda: session.execute("GET", "{a}")):
            with self.assertRaises(tidemark.RollbackError) as told:
                call()
            self.assertEqual(told.exception.kept, 1)
            self.assertEqual(told.exception.lost, list(enumerate(commands, 2)))
        session.acknowledge()
        self.assertEqual([session.execute("GET", key) for key in ("{a}", "{b}")], [b"1", None])
        self.assertEqual(session.issued, 3)


class Blocking(Rules, unittest.TestCase):
    connect = tidemark.Client

    def test_the_example_pays_once_when_the_debit_survived_and_the_credit_did_not(self):
        session = self.start(*RARE_CHECKPOINTS)
        workers = [self.cluster.pid("worker", 1)]
        execute, sent = session.execute, []
        execute("SET", "gold:{b}", 100)

        def with_a_crash(name, *args):
            sent.append(name)
            reply = execute(name, *args)
            if name == "DEBIT":
                session.wait_committed()
            elif workers:
                os.kill(workers.pop(), signal.SIGKILL)
            return reply

        session.execute = with_a_crash
        self.assertTrue(runpy.run_path(str(EXAMPLE))["trade"](session, "b", "a", 30))
        self.assertEqual(sent, ["DEBIT", "INCRBY", "INCRBY"])
        self.assertEqual([execute("GET", f"gold:{{{p}}}") for p in "ba"], [b"70", b"30"])

    def test_the_example_runs(self):
        self.start()
        output = subprocess.check_output([sys.executable, EXAMPLE, *self.cluster.urls], text=True)
        self.assertEqual(output, "ann paid bob 70\nann cannot pay bob 70\n")


class Asyncio(Rules, unittest.TestCase):
    def setUp(self):
        self.loop = asyncio.new_event_loop()
        self.addCleanup(self.loop.close)

    def connect(self, *urls, **options):
        return Awaiting(tidemark.asyncio.Client(*urls, **options), self.loop)

    def test_a_cancelled_command_is_in_doubt(self):
        session = self.start()
        wake = self.pause("gateway", 0)
        with self.assertRaises(asyncio.TimeoutError):
            self.loop.run_until_complete(asyncio.wait_for(session.inner.execute("INCR", "n"), 0.1))
        wake()
        self.assertRaises(tidemark.InDoubtError, session.execute, "GET", "n")
        self.assertEqual((session.resolve(), session.execute("GET", "n")), (1, b"1"))
