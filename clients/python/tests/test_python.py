"""What only Python can get wrong. `clients/scenarios` has the rules that every library follows."""

import asyncio
import itertools
import pickle
import runpy
import sys
import tracemalloc
import unittest
from pathlib import Path

import redis
from cluster import Cluster, paused
from proxy import Proxy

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

    def test_a_trade_that_is_interrupted_anywhere_is_whole_or_not_at_all(self):
        session, trade = self.connect().session(), runpy.run_path(str(EXAMPLE))["trade"]
        session.execute("SET", "gold:{b}", 10_000)
        for point in itertools.count():
            try:
                is_over = interrupted(lambda: trade(session, "b", "a", 1), point)
            except Interrupt:
                is_over = False
            if session.in_doubt:
                session.resolve()
            purses = [int(self.cluster.get(f"gold:{{{player}}}") or 0) for player in "ba"]
            self.assertEqual(purses, [10_001 - session.issued, session.issued - 1])
            if is_over:
                break

    def test_a_chain_gives_each_reply_or_says_what_went_wrong(self):
        session = self.connect().session()
        replies = session.chain(("SET", "name{a}", "ann"), ("INCRBY", "xp{b}", 5))
        self.assertEqual((replies, session.committed), ([b"OK", 5], 1))
        with self.assertRaises(tidemark.NeedsRepairError) as failure:
            session.chain(("DEBIT", "xp{b}", 1), ("INCR", "name{a}"))
        self.assertEqual((failure.exception.replies[0], failure.exception.replies[1].code), (4, "ERR"))
        for bad in [("GET", "xp{b}"), ("INCRBY", "xp{b}", 28.5), ()]:
            self.assertRaises(redis.ResponseError, session.chain, ("DEBIT", "xp{b}", 1), bad)
        self.assertEqual((session.issued, session.execute("GET", "xp{b}")), (2, b"4"))

    def test_a_chain_needs_repair_however_its_name_is_spelt(self):
        chain = (b"chain", 3, "SET", "word", "a", 2, "INCR", "word")
        self.assertRaises(tidemark.NeedsRepairError, self.connect().session().execute, *chain)

    def test_a_scripts_error_is_its_own_whatever_it_says(self):
        async def with_asyncio(*script):
            async with tidemark.asyncio.Client(*self.cluster.urls, patience_s=1) as client:
                await (await client.session()).eval(*script)

        session = self.connect(patience_s=1).session()
        for run in (session.eval, lambda *script: asyncio.run(with_asyncio(*script))):
            with self.assertRaisesRegex(tidemark.CommandError, "^LOADING the level$"):
                run("return redis.error_reply('LOADING the level')", 1, "level")

    def test_an_error_can_be_passed_to_another_process(self):
        lost = [tidemark.Operation(3, ("INCR", "n"))]
        for error in (tidemark.RollbackError(2, 2, lost), tidemark.InDoubtError(("INCR",), True)):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((repr(copy), vars(copy)), (repr(error), vars(error)))

    def test_gateways_with_different_databases_are_refused(self):
        self.assertRaises(ValueError, tidemark.Client, "redis://a/1", "redis://b")

    def test_a_session_does_not_hoard_large_commands(self):
        session = self.connect().session()
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        for number in range(50):
            session.set("save", bytes([number]) * (1 << 20))
            self.cluster.commit(("GET", "save"))
        self.assertLess(tracemalloc.get_traced_memory()[0], 25 << 20)

    def test_one_gateway_cannot_say_that_another_did_not_run_a_command(self):
        # The second gateway stands for one of an older build, which does not know the command.
        proxy = Proxy([("127.0.0.11", self.cluster.port)])
        self.addCleanup(proxy.close)
        urls = [self.cluster.urls[0], self.cluster.urls[1].replace(".0.11", ".1.11")]
        with tidemark.Client(*urls, patience_s=3, socket_timeout=0.5) as client:
            session = client.session()
            with (
                proxy.rule("RETRY", answer=b"-ERR unknown command 'INCR'\r\n"),
                paused(self.cluster.pid("gateway", 0)),
            ):
                self.assertRaises(tidemark.InDoubtError, session.incr, "upgrades")
            self.assertEqual(session.resolve(), 1)

    @unittest.skipUnless(hasattr(asyncio, "eager_task_factory"), "it needs Python 3.12")
    def test_with_eager_tasks_a_gateway_that_fails_at_once_is_passed_over(self):
        async def play():
            asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
            async with tidemark.asyncio.Client("unix:///no/such", *self.cluster.urls) as client:
                await asyncio.wait_for(client.session(), 20)

        asyncio.run(play())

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
