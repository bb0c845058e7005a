"""What only Python can get wrong. `clients/scenarios` has the rules that every library follows."""

import asyncio
import itertools
import runpy
import signal
import sys
import threading
import unittest
from pathlib import Path

import redis
from cluster import Cluster, paused

import tidemark
import tidemark.asyncio

EXAMPLE = Path(__file__).parents[3] / "examples" / "trade.py"


class Interrupt(BaseException):
    pass


def interrupted(call, point):
    """Raises Interrupt at the given one of the places where a signal's handler can run: the start
    of a Python function, or the return of a built-in one."""
    points = itertools.count()

    def interrupt(frame, event, _):
        if event in ("call", "c_return") and next(points) == point:
            raise Interrupt

    sys.setprofile(interrupt)
    try:
        return call()
    finally:
        sys.setprofile(None)


class Python(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster("--checkpoint-ms", "5")
        cls.addClassCleanup(cls.cluster.stop)

    def connect(self, **options):
        client = tidemark.Client(*self.cluster.urls, **options)
        self.addCleanup(client.close)
        return client

    def test_a_command_interrupted_anywhere_is_in_doubt_or_has_no_effect(self):
        self.interrupt_everywhere(lambda _, session: session.execute("INCR", "n"))

    def test_so_is_a_typed_one(self):
        self.interrupt_everywhere(lambda _, session: session.incr("n"))

    def test_so_is_a_deferred_one(self):
        def increment(client, session):
            call = session.defer().incr("n")
            client.run([call])
            return call.result()

        self.interrupt_everywhere(increment)

    def test_nothing_follows_a_deferred_command_until_its_result_is_taken(self):
        client = self.connect()
        ann, bob = client.session(), client.session()
        with self.assertRaisesRegex(tidemark.TidemarkError, "one call at a time"):
            client.run([ann.defer().debit("purse", 1), ann.defer().incr("swords")])
        debit, loot = ann.defer().debit("purse", 1), bob.defer().sadd("loot", "gem")
        client.run([debit, loot])
        self.assertRaises(tidemark.UnresolvedError, ann.incr, "swords")
        self.assertRaises(tidemark.CommandError, debit.result)
        self.assertIsNone(ann.get("swords"))
        # A result that comes after `resolve` would take the session back to an older token.
        self.assertEqual((bob.resolve(), bob.smembers("loot")), (1, {b"gem"}))
        self.assertRaisesRegex(tidemark.TidemarkError, "already", loot.result)
        self.assertRaisesRegex(tidemark.TidemarkError, "once", client.run, [loot])
        self.assertEqual(bob.issued, 2)

    def interrupt_everywhere(self, increment):
        self.cluster.call(("DEL", "n"))
        # Python reports and drops what is raised in a destructor.
        self.addCleanup(setattr, sys, "unraisablehook", sys.unraisablehook)
        sys.unraisablehook = lambda _: None
        client = self.connect()
        ann, bob = client.session(), client.session()
        bob.execute("SET", "gold", 5)
        count = doubts = finished_in_a_row = 0
        for point in itertools.count():
            try:
                reply = interrupted(lambda: increment(client, ann), point)
                finished_in_a_row += 1
            except Interrupt:
                reply, finished_in_a_row = None, 0
            self.assertEqual(bob.execute("GET", "gold"), b"5")
            if ann.in_doubt is not None:
                reply, doubts = ann.resolve(), doubts + 1
            count += reply is not None
            self.assertIn(reply, (count, None))
            self.assertEqual((int(self.cluster.get("n") or 0), ann.issued), (count, count))
            if finished_in_a_row == 20:
                break
        self.assertGreater(doubts, 20)

    def test_a_trade_interrupted_after_its_debit_is_finished_first(self):
        session, handled = self.connect().session(), threading.Event()
        session.execute("SET", "gold:{b}", 100)
        execute = session.execute

        def handler(*_):
            handled.set()
            raise Interrupt

        def then_a_signal(*command):
            reply = execute(*command)
            while command[0] == "DEBIT" and not handled.wait(0.2):
                signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            return reply

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, handler))
        session.execute = then_a_signal
        self.assertRaises(Interrupt, runpy.run_path(str(EXAMPLE))["trade"], session, "b", "a", 30)
        self.assertEqual([self.cluster.get(f"gold:{{{p}}}") for p in "ba"], [b"70", b"30"])

    def test_a_resumed_session_knows_what_is_committed(self):
        client = self.connect()
        session = client.session()
        session.execute("SET", "resumed", 5)
        with self.assertRaises(redis.ResponseError):
            session.execute("MGET", "{a}", "{b}")
        self.assertTrue(session.wait_committed())
        resumed = client.resume(session.token)
        self.assertEqual((resumed.issued, resumed.committed), (1, 1))

    def test_decoding_leaves_as_bytes_what_is_not_text(self):
        session = self.connect(decode_responses=True).session()
        session.execute("RPUSH", "bag", b"\xff", "épée")
        self.assertEqual(session.execute("LPOP", "bag", 2), [b"\xff", "épée"])
        self.assertTrue(session.wait_committed())

    def test_an_argument_that_cannot_be_sent_leaves_nothing_in_doubt(self):
        session = self.connect().session()
        self.assertRaises(redis.DataError, session.execute, "SET", "name", None)
        self.assertRaises(UnicodeError, session.execute, "SET", "name", "\ud800")
        self.assertIsNone(session.execute("GET", "name"))

    def test_a_second_call_is_refused_and_closing_leaves_the_first_in_doubt(self):
        async def play():
            client = tidemark.asyncio.Client(*self.cluster.urls)
            session = await client.session()
            with paused(self.cluster.pid("gateway", 0)):
                first = asyncio.create_task(session.execute("INCR", "calls"))
                await asyncio.sleep(0.1)
                with self.assertRaisesRegex(tidemark.TidemarkError, "one call at a time"):
                    await session.resolve()
                await client.close()
            with self.assertRaises(tidemark.InDoubtError):
                await first

        asyncio.run(play())
