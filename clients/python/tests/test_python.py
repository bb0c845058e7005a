"""What only Python can get wrong. `clients/scenarios` has the rules that every library follows."""

import asyncio
import contextlib
import itertools
import pickle
import runpy
import signal
import subprocess
import sys
import threading
import time
import tracemalloc
import unittest
import urllib.parse
from pathlib import Path
from unittest import mock

import redis
from cluster import Cluster, paused

import tidemark
import tidemark.asyncio
from tidemark._gateways import NEEDS_CLUSTER, NoAnswer, NotSent, Request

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

    def test_a_token_that_has_been_idle_for_long_is_renewed_before_its_next_command(self):
        client = self.connect()
        session, gateways = client.session(), client._gateways
        with mock.patch.object(gateways, "pack", wraps=gateways.pack) as pack:
            session.execute("SET", "idle", 1)
            session._state._used_at_s -= 21
            self.assertEqual([session.execute("INCR", "idle") for _ in range(2)], [2, 3])
        sent = [call.args[1:] for call in pack.call_args_list]
        self.assertEqual([args[0] for args in sent], ["DO", "ACK", "DO", "DO"])
        self.assertEqual(session.issued, 3)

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
        with self.assertRaisesRegex(tidemark.CommandError, "in command 2"):
            session.chain(("DEBIT", "xp{b}", 1), ("INCR", "name{a}"))
        for bad in [("GET", "xp{b}"), ("INCRBY", "xp{b}", 28.5), ()]:
            self.assertRaises(redis.ResponseError, session.chain, ("DEBIT", "xp{b}", 1), bad)
        self.assertEqual((session.issued, session.execute("GET", "xp{b}")), (2, b"5"))

    def test_a_chain_needs_repair_however_its_name_is_spelt(self):
        session = self.connect().session()
        answered = session._state._answered

        def in_part(command, reply, **rest):
            """Only a fault leaves a chain so."""
            return answered(command, [reply[0], [reply[1][0], redis.ResponseError("WRONGTYPE no")]], **rest)

        with mock.patch.object(session._state, "_answered", in_part), self.assertRaises(tidemark.NeedsRepairError) as failure:
            session.execute(b"chain", 3, "INCRBY", "spelt", 4, 2, "INCR", "spelt")
        self.assertEqual((failure.exception.replies[0], failure.exception.replies[1].code), (4, "WRONGTYPE"))

    def test_an_action_that_does_not_repeat_what_was_kept_is_stopped(self):
        session, keys = self.connect().session(), iter(["first", "second"])
        rollback = tidemark.RollbackError(2, 1, [])
        with mock.patch.object(session._state, "wait_committed", side_effect=rollback):
            with self.assertRaisesRegex(redis.ResponseError, "did not repeat"):
                session.run(lambda action: action.incr(next(keys)))
        self.assertEqual([self.cluster.get("first"), self.cluster.get("second")], [b"1", None])

    def test_the_result_of_a_command_interrupted_as_it_returns_is_kept(self):
        session = self.connect().session()

        def interrupt(frame, event, _):
            if event == "return" and frame.f_code is tidemark.Session.execute.__code__:
                raise Interrupt

        def run(*command):
            before = session.issued
            sys.setprofile(interrupt)
            self.addCleanup(sys.setprofile, None)
            self.assertRaises(Interrupt, session.execute, *command)
            self.assertEqual((session.in_doubt, session.issued), (None, before + 1))

        run("INCRBY", "kept", 7)
        self.assertEqual(session.last_result(), 7)
        run("DEBIT", "kept", 8)
        self.assertRaises(tidemark.CommandError, session.last_result)

    def test_there_is_no_token_between_two_attempts_at_a_command(self):
        client = self.connect()
        session, perform, pauses = client.session(), client._perform, []

        def fail_to_connect_once(step):
            if isinstance(step, Request):
                return perform(step) if any(pauses) else NotSent("no")
            pauses.append(step)
            self.assertRaises(tidemark.UnresolvedError, lambda: session.token)

        with mock.patch.object(client, "_perform", fail_to_connect_once):
            self.assertEqual(session.incr("attempts"), 1)
        self.assertEqual((len(pauses), client.resume(session.token).issued), (2, 1))

    def test_a_deferred_result_does_not_count_once_a_retry_has_been_sent(self):
        client = self.connect(patience_s=0)
        session = client.session()
        call = session.defer().incr("retried")
        client.run([call])
        with mock.patch.object(client, "_exchange", lambda *_: [NoAnswer("no")]):
            self.assertRaises(tidemark.InDoubtError, session.resolve)
        self.assertRaises(tidemark.TidemarkError, call.result)
        while True:
            try:
                return self.assertEqual(session.resolve(), 1)
            except (tidemark.InDoubtError, tidemark.UnavailableError):
                time.sleep(0.1)

    def test_large_commands_are_forgotten_once_they_are_committed(self):
        session = self.connect().session()
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        for _ in range(20):
            session.set("save", bytes(250_000))
        self.assertEqual(self.cluster.call(("SESSION", "WAIT", 50_000, session.token)), 20)
        time.sleep(0.3)
        session.get("motd")
        self.assertLess(tracemalloc.get_traced_memory()[0], 1_000_000)

    def test_an_error_reaches_another_process_whole(self):
        errors = [
            tidemark.RollbackError(2, 1, [tidemark.Operation(2, ("INCR", "n"))]),
            tidemark.InDoubtError(("INCR", "n"), is_final=True),
            tidemark.UnresolvedError(("INCR", "n")),
        ]
        for error in errors:
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((repr(copy), vars(copy)), (repr(error), vars(error)))

    def test_gateways_with_different_databases_are_refused(self):
        self.assertRaises(ValueError, tidemark.Client, "redis://a/1", "redis://b")

    def test_the_first_connection_takes_no_import_lock_for_a_forked_child_to_inherit(self):
        program = (
            "import sys, tidemark; known = set(sys.modules);"
            "tidemark.Client(sys.argv[1]).session().ping(); print(sorted(set(sys.modules) - known))"
        )
        imported = subprocess.check_output([sys.executable, "-c", program, self.cluster.urls[0]])
        self.assertEqual(imported, b"[]\n")

    def test_no_keys_have_no_values(self):
        session = self.connect().session()
        self.assertEqual((session.mget([]), session.issued), ([], 0))

    def test_a_gateway_that_fails_at_once_is_passed_over_when_tasks_are_eager(self):
        def start_eagerly(loop, coroutine):  # `asyncio.eager_task_factory` needs Python 3.12.
            if coroutine.__name__ == "_run":
                coroutine.send(None)
            return asyncio.Task(coroutine, loop=loop)

        async def play():
            asyncio.get_running_loop().set_task_factory(start_eagerly)
            async with tidemark.asyncio.Client("unix:///no/such", *self.cluster.urls) as client:
                await client.session()

        asyncio.run(asyncio.wait_for(play(), 60))

    def test_a_resumed_session_knows_what_is_committed(self):
        client = self.connect()
        session = client.session()
        session.execute("SET", "resumed", 5)
        with self.assertRaises(redis.ResponseError):
            session.execute("MGET", "{a}", "{b}")
        self.assertTrue(session.wait_committed())
        resumed = client.resume(session.token)
        self.assertEqual((resumed.issued, resumed.committed), (1, 1))

    def test_a_wait_keeps_its_timeout_while_the_gateways_are_paused(self):
        client = self.connect(socket_timeout=60, direct=False)
        session = client.session()
        session.incr("waited")

        def deferred(timeout_s):
            call = session.defer().wait_committed(timeout_s)
            client.run([call])
            return call.result()

        with paused(*(self.cluster.pid("gateway", node) for node in range(2))):
            # The first has a connection, and the others must make one.
            for wait in (session.wait_committed, session.wait_committed, deferred):
                began = time.monotonic()
                self.assertFalse(wait(0.1))
                self.assertLess(time.monotonic() - began, 30)
        self.assertTrue(session.wait_committed())
        self.assertEqual(session.incr("waited"), 2)

    def test_so_does_an_asyncio_wait(self):
        async def play():
            async with tidemark.asyncio.Client(*self.cluster.urls, socket_timeout=None, direct=False) as client:
                session = await client.session()
                await session.incr("awaited")
                with paused(*(self.cluster.pid("gateway", node) for node in range(2))):
                    self.assertFalse(await asyncio.wait_for(session.wait_committed(0.1), 30))
                self.assertTrue(await session.wait_committed())
                self.assertEqual(await session.incr("awaited"), 2)

        asyncio.run(play())

    def test_a_silent_gateway_is_left_although_every_caller_gives_up_first(self):
        async def play():
            async with tidemark.asyncio.Client(*self.cluster.urls, socket_timeout=None) as client:
                with paused(self.cluster.pid("gateway", 0)):
                    for _ in range(120):
                        with contextlib.suppress(asyncio.TimeoutError):
                            return await asyncio.wait_for(client.session(), 0.25)

        self.assertIsNotNone(asyncio.run(play()))

    def test_so_is_one_that_answers_ping_but_is_cut_off_from_its_cluster(self):
        real = urllib.parse.urlparse(self.cluster.urls[0])

        async def cut_off(near, to_near):
            far, to_far = await asyncio.open_connection(real.hostname, real.port)

            async def pass_replies():
                while data := await far.read(1 << 16):
                    to_near.write(data.replace(b"$3\r\ncut\r\n", b"-TRYAGAIN this gateway cannot learn the cluster's state just now\r\n"))

            with contextlib.closing(to_near), contextlib.closing(to_far):
                replies = asyncio.create_task(pass_replies())
                while data := await near.read(1 << 16):
                    # The echo keeps the refusal's place among the replies.
                    if b"SESSION" not in data:
                        to_far.write(data.replace(NEEDS_CLUSTER, b"*2\r\n$4\r\nECHO\r\n$3\r\ncut\r\n"))
                replies.cancel()

        async def play():
            server = await asyncio.start_server(cut_off, "127.0.0.1", 0)
            url = f"redis://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            with contextlib.closing(server):
                async with tidemark.asyncio.Client(url, self.cluster.urls[1], socket_timeout=None) as client:
                    for _ in range(120):
                        with contextlib.suppress(asyncio.TimeoutError):
                            return await asyncio.wait_for(client.session(), 0.25)

        self.assertIsNotNone(asyncio.run(play()))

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
            client = tidemark.asyncio.Client(*self.cluster.urls, direct=False)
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
