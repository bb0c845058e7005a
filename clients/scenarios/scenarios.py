"""The session rules of `clients/README.md`, as scenarios that know nothing of any language."""

import itertools
import os
import re
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any

import redis
from cluster import Cluster, paused, until
from driver import Driver, Failed, Session
from proxy import Proxy

QUICK_COMMITS = ("--checkpoint-ms", "5")
# A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long.
# Killing a worker then loses it.
RARE_COMMITS = ("--checkpoint-ms", "2000", "--min-checkpoint-ms", "2000", "--max-loss-ms", "20000", "--on-crash", "rollback")
# A worker that is paused is waited for, and one that is killed costs a rollback.
PATIENT = ("--on-crash", "rollback", "--lease-ms", "60000", "--max-loss-ms", "60000")
EXPIRED = b"-BADTOKEN the token has expired\r\n"
PASSWORD = "the-password-of-this-cluster"


def needs(trait: str) -> Callable[[Callable[[Any], None]], Callable[[Any], None]]:
    """Marks a scenario that cannot arise in a library or a cluster without the trait.

    In one that needs gateways, the workers' cluster ports are out of the library's reach.
    """

    def mark(scenario):
        @wraps(scenario)
        def marked(self):
            if trait not in self.traits:
                self.skipTest(f"it needs {trait}")
            self.reaches_cluster_ports = trait != "gateways"
            scenario(self)

        return marked

    return mark


def replayed_if_nothing_was_lost(scenario: Callable[[Any], None]) -> Callable[[Any], None]:
    """For a mirrored cluster. A failure stands, unless a write of the runner's own has outlived the loss too."""

    @wraps(scenario)
    def replayed(self: Any) -> None:
        for _ in range(5):
            try:
                return scenario(self)
            except (AssertionError, Failed):
                if not (hasattr(self, "cluster") and self.cluster.has_committed_before_a_loss()):
                    raise
            print("a commit came before the loss, so it is played again ...", end=" ", file=sys.stderr)
            self.doCleanups()
        return scenario(self)

    return replayed


class Scenarios(unittest.TestCase):
    # Set by `run.py`, for each library.
    command: list[str]
    example: list[str]
    traits: set[str]
    preload: str
    kind_of_cluster: type[Cluster]
    reaches_cluster_ports = True

    def start(self, *options: str, password: str | None = None, nodes: int = 2, **settings: Any) -> Session:
        self.cluster = self.kind_of_cluster(*options, password=password, nodes=nodes)
        self.addCleanup(self.cluster.stop)
        servers = self.cluster.processes("gateway") + self.cluster.processes("worker")
        addresses = [server["address"].split(":") for server in servers]
        if self.reaches_cluster_ports:
            cluster_port = self.cluster.cluster_ports()[0][1]
            addresses += {(host, cluster_port) for host, _ in addresses}
        self.proxy = Proxy([(host, int(port)) for host, port in addresses])
        self.addCleanup(self.proxy.close)
        self.driver = self.new_driver()
        self.connect(self.driver, **settings)
        return Session(self.driver, "ann")

    def new_driver(self) -> Driver:
        driver = Driver(self.command, self.preload)
        self.addCleanup(driver.stop)
        return driver

    def connect(self, driver: Driver, patience_ms=30_000, timeout_ms=10_000, urls=lambda u: u):
        driver("connect", patience_ms, timeout_ms, *urls(self.cluster.urls))

    def resume_elsewhere(self, token: str) -> Session:
        driver = self.new_driver()
        self.connect(driver, urls=reversed)
        return Session(driver, "ann", token)

    @contextmanager
    def fails(self, *kinds: str, **fields: Any) -> Iterator[None]:
        with self.assertRaises(Failed) as failure:
            yield
        self.assertIn(failure.exception.kind, kinds, failure.exception.answer)
        self.assertEqual({name: failure.exception.answer.get(name) for name in fields}, fields)

    def ready_a_rollback(self, session: Session):
        """Returns a function that takes all that the session does next, from a write on {a} on."""
        roll_back = self.cluster.ready_a_loss()
        session.execute("SET", "{a}", 1)
        session("wait")
        self.cluster.begin_lost_work()
        return roll_back

    # Numbers and values

    def test_a_failed_command_takes_a_number_and_a_refused_one_does_not(self):
        ann = self.start()
        self.assertEqual(ann.execute("SET", "gold", 5), b"OK")
        with self.fails("command", code="INSUFFICIENT"):
            ann.execute("DEBIT", "gold", 6)
        with self.fails("command", code="ERR"):  # Its text begins with a word in capitals.
            ann.execute("ZADD", "board", "NX", "XX", 1, "ann")
        with self.fails("refused"):
            ann.execute("MGET", "{a}", "{b}")
        self.assertTrue(ann("wait"))
        self.assertEqual((ann("issued"), self.resume_elsewhere(ann("token"))("issued")), (3, 3))
        with self.fails("bad token"):
            Session(self.driver, "bob", "forged")

    def test_values_come_back_exactly(self):
        ann = self.start()
        values = [bytes(range(256)), b"", b"\r\n", b"\xef\xbb\xbftext", "épée".encode(), b"007"]
        ann.execute("RPUSH", b"\xff", *values)
        self.assertEqual(self.cluster.call(("LRANGE", b"\xff", 0, -1)), values)
        self.assertEqual(ann.execute("LRANGE", b"\xff", 0, -1), values)
        self.assertEqual([ann.execute("LPOP", b"\xff") for _ in range(7)], [*values, None])
        ann.execute("HSET", "inv", b"\xfe", b"\xfd")
        self.assertEqual(ann.execute("HGETALL", "inv"), [b"\xfe", b"\xfd"])
        self.assertEqual(ann.execute("INCRBY", "gold", 2**63 - 1), 2**63 - 1)
        ann.execute("ZADD", "board", 0.1, "ann")
        self.assertEqual(float(ann.execute("ZSCORE", "board", "ann")), 0.1)

    def test_sessions_that_share_a_client_get_their_own_replies_while_a_gateway_dies(self):
        self.start()
        gateway = self.cluster.pid("gateway", 0)
        self.driver.start("crowd", 8, 600)
        until(lambda: int(self.cluster.get("n:0") or 0) >= 100)
        os.kill(gateway, signal.SIGKILL)
        self.assertEqual(self.driver.finish(), [list(range(1, 601))] * 8)

    @needs("pipelining")
    def test_many_sessions_share_a_few_connections(self):
        self.start()
        self.assertEqual(self.driver("crowd", 300, 100), [list(range(1, 101))] * 300)
        self.assertLessEqual(self.proxy.connections, 64)

    @needs("pipelining")
    def test_pipelined_sessions_get_their_own_replies_when_their_connection_is_cut(self):
        self.start(*QUICK_COMMITS)
        with self.proxy.rule("n:77", cut_reply=40) as rule:
            self.assertEqual(self.driver("crowd", 400, 3), [[1, 2, 3]] * 400)
        self.assertTrue(rule.has_cut)

    # Cut, cancelled and interrupted

    def cut_at_every_byte(self, where: str):
        ann = self.start(*QUICK_COMMITS)
        for length in itertools.count():
            with self.proxy.rule("counter", **{where: length}) as rule:
                self.assertEqual(ann.execute("INCR", "counter"), length + 1)
            self.assertTrue(rule.has_cut)
            if rule.was_whole:
                break
        self.assertEqual((ann("wait"), ann("issued")), (True, length + 1))
        self.assertEqual(self.cluster.get("counter"), b"%d" % (length + 1))

    def test_a_request_cut_at_any_byte_runs_once(self):
        self.cut_at_every_byte("cut_request")

    def test_a_reply_cut_at_any_byte_is_given_once(self):
        self.cut_at_every_byte("cut_reply")

    def test_a_call_abandoned_at_any_moment_harms_no_session(self):
        ann = self.start(*QUICK_COMMITS)
        bob, count, abandoned = Session(self.driver, "bob"), 0, 0
        bob.execute("SET", "gold", 5)
        for after_us in range(1, 1500, 5):
            try:
                reply = ann.abandon(after_us, "INCR", "n")
            except Failed as failure:
                self.assertEqual(failure.kind, "abandoned")
                abandoned, reply = abandoned + 1, None
            self.assertEqual(bob.execute("GET", "gold"), b"5")
            try:
                reply = reply or ann.resolve()
            except Failed as failure:
                self.assertEqual(failure.kind, "nothing")
            count += reply is not None
            self.assertIn(reply, (count, None))
            self.assertEqual(ann("issued"), count)
        self.assertGreater(abandoned, 0)
        self.assertEqual(self.cluster.get("n"), b"%d" % count)

    def meet_worker_of(self, key: str):
        """A native client's first write to a worker runs only at its second attempt, which a held reply would prevent."""
        Session(self.driver, "bob").execute("DEL", key)

    def abandon_and_resolve(self, hold: str):
        ann = self.start()
        self.meet_worker_of("points")
        with self.proxy.rule("points", **{hold: True}):
            with self.fails("abandoned"):
                ann.abandon(300_000, "INCRBY", "points", 500)
            # Not "in doubt", or the caller would resolve, and take 500 for the debit's reply.
            with self.fails("unresolved"):
                ann.execute("DEBIT", "gold", 30)
            for verb in ("wait", "token"):
                with self.fails("unresolved"):
                    ann(verb)
        self.assertEqual(ann.resolve(), 500)
        with self.fails("nothing"):
            ann.resolve()
        resumed = self.resume_elsewhere(ann("token"))
        with self.fails("command", code="INSUFFICIENT"):
            resumed.execute("DEBIT", "gold", 30)
        self.assertEqual((resumed.execute("GET", "points"), resumed("issued")), (b"500", 3))

    def test_nothing_follows_a_command_abandoned_before_it_ran_until_it_is_resolved(self):
        self.abandon_and_resolve("hold_request")

    def test_nothing_follows_a_command_abandoned_after_it_ran_until_it_is_resolved(self):
        self.abandon_and_resolve("hold_reply")

    def test_a_command_that_is_not_answered_in_time_is_in_doubt_until_it_is_resolved(self):
        ann = self.start(timeout_ms=2000, patience_ms=2000)
        self.assertEqual(ann.execute("INCR", "counter"), 1)
        with self.proxy.rule("counter", hold_reply=True):
            with self.fails("in doubt", is_final=False):
                ann.execute("INCR", "counter")
            with self.fails("unresolved"):
                ann.execute("GET", "other")
        self.assertEqual((ann.resolve(), self.cluster.get("counter")), (2, b"2"))

    @needs("queue")
    def test_a_final_doubt_that_was_never_taken_from_its_queue_is_told_by_resolve(self):
        ann = self.start()
        self.meet_worker_of("counter")
        with self.proxy.rule("counter", hold_reply=True):
            self.driver.start("abandon", "ann", -1, "x" + b"INCR".hex(), "x" + b"counter".hex())
            until(lambda: self.cluster.get("counter"))
            self.cluster.replace()
            with self.fails("abandoned"):
                self.driver.finish()
        with self.fails("in doubt", is_final=True):
            ann.resolve()
        with self.fails("ended"):
            ann.resolve()

    def test_no_session_goes_on_in_a_cluster_that_has_taken_the_place_of_its_own(self):
        ann = self.start()
        bob = Session(self.driver, "bob")
        self.assertEqual(ann.execute("INCR", "n"), 1)
        self.cluster.replace()
        with self.assertRaises(Failed) as first:
            bob.execute("INCR", "n")
        # Only a command that was sent before the library knew can be in doubt, and then for good.
        if first.exception.kind not in ("bad token", "ended"):
            self.assertEqual((first.exception.kind, first.exception.answer["is_final"]), ("in doubt", True))
            with self.fails("ended"):
                bob.resolve()
        with self.fails("bad token", "ended"):
            bob.execute("INCR", "n")
        with self.fails("bad token", "ended"):
            ann("wait")
        self.assertIsNone(self.cluster.get("n"))
        self.connect(self.driver)
        self.assertEqual(Session(self.driver, "ann").execute("INCR", "n"), 1)

    @needs("fork")
    def test_a_forked_child_shares_no_session_and_no_connection(self):
        ann = self.start()
        ann.execute("GET", "n")
        inherited, *counted = ann("fork")
        self.assertEqual((inherited.get("error"), counted), ("ended", [True, True]))
        self.assertIsNone(ann.execute("GET", "n"))

    # Straight to the workers

    def until_routed(self, call, marker: str, node: int, **mishap: Any) -> None:
        """Repeats a call until a request with the marker goes to the node's worker."""
        port = self.cluster.cluster_ports()[0][1]
        with self.proxy.rule(marker, node=node, port=port, **mishap) as routed:
            until(lambda: (call(), routed.matches)[1])

    def find_route(self, session: Session, key: str, node: int) -> None:
        self.until_routed(lambda: session.execute("EXISTS", key), key, node)

    @needs("routes")
    def test_commands_go_to_the_worker_of_their_first_key_and_waits_follow_them(self):
        ann = self.start(*QUICK_COMMITS)
        for node, key in [(0, "b"), (1, "a"), (0, "é{b}{a}"), (1, "{a}{b}")]:
            self.find_route(ann, key, node)
            self.until_routed(lambda: ann.execute("EVAL", "return 1", 1, key), "EVAL", node)
            self.until_routed(lambda: (ann.execute("INCR", key), ann("wait")), "WAIT", node)
        self.until_routed(lambda: ann("transact", "{a}", "{a}"), "TRANSACTION", 1)

    @needs("routes")
    def test_a_command_runs_once_whatever_its_worker_says_or_fails_to_say(self):
        ann, counts = self.start(*QUICK_COMMITS), itertools.count(1)
        count = lambda: self.assertEqual(ann.execute("INCR", "counter{a}"), next(counts))
        answers = [b"-MOVED 15495 127.0.0.10:1\r\n", EXPIRED, b"-INDOUBT no\r\n", b"-ERR no\r\n"]
        for mishap in [{"cut_reply": 0}, {"cut_request": 20}, *({"answer": it} for it in answers)]:
            self.until_routed(count, "counter", 1, **mishap)

    @needs("routes")
    def test_commands_follow_a_shard_that_moves(self):
        ann = self.start(nodes=3)
        self.find_route(ann, "{b}", 0)
        self.assertEqual(ann.execute("INCR", "{b}"), 1)
        self.cluster.drain(0)
        self.assertEqual(ann.execute("INCR", "{b}"), 2)
        self.find_route(ann, "{b}", 2)

    def outlast_a_silent_machine(self, ann: Session):
        """No timeout ends in this scenario's time, so the library must notice the silence."""
        with self.proxy.rule("", hold_request=True, node=0) as held:
            self.assertEqual([ann.execute("INCR", key) for key in ("{a}", "{b}")], [1, 1])
            self.assertTrue(ann("wait"))
            self.assertEqual(Session(self.driver, "bob").execute("INCR", "{b}"), 2)
        self.assertTrue(held.matches)
        self.assertEqual([ann.execute("GET", key) for key in ("{a}", "{b}")], [b"1", b"2"])

    @needs("routes")
    def test_no_session_waits_out_its_timeout_for_a_silent_worker(self):
        ann = self.start(timeout_ms=600_000)
        self.find_route(ann, "{b}", 0)
        self.outlast_a_silent_machine(ann)

    @needs("gateways")
    def test_no_session_waits_out_its_timeout_for_a_silent_gateway(self):
        self.outlast_a_silent_machine(self.start(timeout_ms=600_000))

    @needs("gateways")
    def test_nor_does_one_with_little_patience(self):
        ann = self.start(timeout_ms=600_000, patience_ms=3000)
        with self.proxy.rule("", hold_request=True, node=0):
            self.assertEqual(ann.execute("INCR", "n"), 1)
        with self.proxy.rule("", hold_request=True), self.fails("in doubt", "unavailable"):
            ann.execute("INCR", "n")

    @needs("gateways")
    def test_a_blocking_command_may_wait_for_longer_than_any_timeout(self):
        ann = self.start(timeout_ms=2000, patience_ms=2000)
        self.assertIsNone(ann.execute("XREAD", "BLOCK", 3000, "STREAMS", "events", "$"))
        ann.start("BLPOP", "jobs", 0)
        time.sleep(5)
        self.cluster.commit(("RPUSH", "jobs", "mail"))
        self.assertEqual(self.driver.finish(), [b"jobs".hex(), b"mail".hex()])

    # Gateways that fail, and retries that are refused

    @needs("gateways")
    def test_a_command_stuck_in_a_paused_gateway_takes_effect_once(self):
        ann = self.start(timeout_ms=2000)
        other = self.cluster.pid("gateway", 1)
        with paused(self.cluster.pid("gateway", 0)):
            self.assertEqual([ann.execute("INCR", key) for key in ("{a}", "{b}")], [1, 1])
        os.kill(other, signal.SIGKILL)
        self.assertEqual(self.cluster.call(("GET", "{a}"), node=0), b"1")
        self.assertEqual(Session(self.driver, "bob").execute("GET", "{a}"), b"1")
        self.assertEqual(ann.execute("INCR", "{a}"), 2)

    @needs("gateways")
    def test_a_session_in_doubt_does_nothing_else_until_it_is_resolved(self):
        ann = self.start(timeout_ms=2000, patience_ms=0)
        with paused(*(self.cluster.pid("gateway", node) for node in range(2))):
            with self.fails("in doubt", command=b"INCR".hex()):
                ann.execute("INCR", "n")
            with self.fails("unresolved", command=b"INCR".hex()):
                ann.execute("GET", "n")
            with self.fails("unresolved"):
                ann("token")
        self.assertEqual((ann.resolve(), ann.execute("GET", "n")), (1, b"1"))

    @needs("gateways")
    def test_an_error_in_connecting_does_not_settle_a_command_in_doubt(self):
        ann = self.start(timeout_ms=2000, patience_ms=0, urls=lambda u: [u[0], f"{u[1]}/99"])
        with paused(self.cluster.pid("gateway", 0)), self.fails("in doubt"):
            ann.execute("INCR", "n")
        self.assertEqual((ann.resolve(), ann.execute("GET", "n")), (1, b"1"))

    @needs("gateways")
    def test_a_wrong_password_is_told_at_once_but_does_not_settle_a_retry(self):
        def with_passwords(*passwords):
            return lambda urls: [u.replace("//", f"//:{p}@") for u, p in zip(urls, passwords)]

        ann = self.start(password=PASSWORD, urls=with_passwords(PASSWORD, "stale"))
        with self.proxy.rule("counter", cut_reply=0):
            self.assertEqual(ann.execute("INCR", "counter"), 1)
        self.connect(self.driver, urls=with_passwords("stale", "stale"))
        with self.fails("refused"):
            Session(self.driver, "bob")

    @needs("gateways")
    def test_no_refusal_of_a_retry_says_that_the_command_did_not_run(self):
        ann = self.start(*QUICK_COMMITS, patience_ms=200)
        refusals = ["NOAUTH no", "OOM no", "TRYAGAIN no", "LOADING no", "ERR Protocol error: no"]
        refusals += ["ERR max number of clients reached", "ERR unknown command 'SESSION', with"]
        for count, refusal in enumerate(refusals, 1):
            with (
                self.proxy.rule("RETRY", answer=f"-{refusal}\r\n".encode()),
                self.proxy.rule("counter", cut_reply=0),
                self.fails("in doubt", is_final=False),
            ):
                ann.execute("INCR", "counter")
            self.assertEqual(ann.resolve(), count)

    @needs("gateways")
    def test_one_gateway_that_calls_the_token_bad_is_not_believed(self):
        ann = self.start(*QUICK_COMMITS)
        # Each call begins at the gateway that answered the last, and so meets the refusal first.
        with self.proxy.rule("SESSION", answer=EXPIRED, node=0) as refusal:
            self.assertEqual(ann.execute("INCR", "n"), 1)
        with self.proxy.rule("SESSION", answer=EXPIRED, node=1) as second:
            self.assertTrue(ann("wait"))
        with self.proxy.rule("SESSION", answer=EXPIRED, node=0) as third:
            ann = Session(self.driver, "ann", ann("token"))
        self.assertTrue(refusal.matches and second.matches and third.matches)
        with self.proxy.rule("SESSION", answer=EXPIRED), self.fails("bad token"):
            ann.execute("INCR", "n")

    @needs("gateways")
    def test_one_gateway_that_refuses_a_retry_again_and_again_does_not_settle_it(self):
        ann = self.start(*QUICK_COMMITS, patience_ms=1000)
        refusals = [EXPIRED, b"-ERR unknown command 'INCR'\r\n", b"-ERR 'incr' is not supported: no\r\n"]
        for count, refusal in enumerate(refusals, 1):
            with (
                self.proxy.rule("RETRY", answer=refusal, node=0),
                self.proxy.rule("RETRY", answer=b"-TRYAGAIN no\r\n", node=1),
                self.proxy.rule("counter", cut_reply=0),
                self.fails("in doubt", is_final=False),
            ):
                ann.execute("INCR", "counter")
            self.assertEqual(ann.resolve(), count)

    @needs("gateways")
    def test_a_session_asks_what_it_may_forget_once_it_holds_a_large_command(self):
        ann = self.start(*QUICK_COMMITS)
        ann.execute("SET", "save", "x" * 100_000)
        time.sleep(0.3)
        with self.proxy.rule("SESSION\r\n$4\r\nINFO") as question:
            ann.execute("GET", "motd")
        self.assertEqual(question.matches, 1)

    def test_a_command_that_can_never_run_is_refused_even_after_a_cut(self):
        ann = self.start()
        commands = [("NOSUCH", "key"), ("GET", "key", "extra"), ("MGET", "key{a}", "key{b}")]
        for command in [*commands, ("KEYS", "key"), ("DUMP", "key"), ("AUTH", "key")]:
            with self.proxy.rule("key", cut_reply=0), self.fails("refused"):
                ann.execute(*command)
        self.assertEqual((ann.execute("INCR", "n"), ann("issued")), (1, 1))

    def test_a_transaction_is_one_operation_and_one_across_slots_runs_no_part(self):
        ann = self.start()
        self.assertEqual((ann("transact", "n", "n"), ann("issued")), (2, 1))
        with self.fails("refused"):
            ann("transact", "n", "{elsewhere}")
        self.assertEqual((ann("issued"), ann.execute("GET", "n")), (1, b"2"))

    def test_a_command_that_fails_in_a_transaction_gives_an_error_and_not_a_value(self):
        ann = self.start()
        ann.execute("RPUSH", "list{a}", 1)
        self.assertEqual(ann("transact", "n{a}", "list{a}"), {"failed": "WRONGTYPE"})

    def test_a_scripts_error_is_its_own_whatever_it_says(self):
        ann = self.start(patience_ms=5000)
        texts = ["SOLDOUT", "WRONGPASS for this lobby", "NOAUTH no", "LOADING a map", "ERR invalid password", "MOVED away"]
        texts += ["MOVED 1 a:1", "ASK later", "TRYAGAIN no", "INDOUBT no", "BADTOKEN no", "ROLLBACK worldline=2 kept=0 issued=1"]
        for number, text in enumerate(texts, 1):
            with self.fails("command", code=text.split()[0]):
                ann.execute("EVAL", "return {err = ARGV[1]}", 1, "lobby", text)
            self.assertEqual(ann("issued"), number)

    def test_a_session_can_ask_the_time(self):
        seconds, _ = self.start().execute("TIME")
        self.assertAlmostEqual(int(seconds), time.time(), delta=120)

    @needs("gateways")
    def test_the_end_of_a_transaction_is_refused_and_not_sent(self):
        ann = self.start(patience_ms=200)
        with self.proxy.rule("SESSION") as sent:
            for name in ("EXEC", "exec"):
                with self.fails("refused"):
                    ann.execute(name)
        self.assertEqual((sent.matches, ann.execute("INCR", "n"), ann("issued")), (0, 1, 1))

    @needs("gateways")
    def test_keys_in_different_slots_are_refused_while_the_first_gateway_stays_away(self):
        ann = self.start(timeout_ms=1000, patience_ms=5000)
        for node, command in enumerate([("MGET", "key{a}", "key{b}"), ("KEYS", "key")]):
            with self.proxy.rule("key", hold_request=True, node=node) as held:
                with self.fails("refused"):
                    ann.execute(*command)
            self.assertTrue(held.matches)
        self.assertEqual((ann.execute("INCR", "n"), ann("issued")), (1, 1))

    @needs("gateways")
    def test_a_token_that_expires_during_a_retry_leaves_the_fate_unknown(self):
        ann = self.start("--session-ttl", "3")
        with self.proxy.rule("RETRY", hold_request=True), self.proxy.rule("counter", cut_reply=0):
            ann.start("INCR", "counter")
            until(lambda: self.cluster.get("counter"))
            time.sleep(5)
        with self.fails("in doubt", is_final=True):
            self.driver.finish()
        for verb in ("resolve", "token", "wait"):
            with self.fails("ended"):
                ann(verb)

    @needs("resuming at once")
    def test_resuming_does_not_wait_for_the_coordinator_and_an_expired_token_runs_nothing(self):
        token = self.start("--session-ttl", "3", patience_ms=0)("token")
        time.sleep(5)
        # The client refuses it at once if its view shows that it has expired. If not, its first call does.
        with self.fails("bad token"):
            with paused(self.cluster.pid("coordinator", 0)):
                time.sleep(1)
                ann = Session(self.driver, "ann", token)
            ann.execute("INCR", "n")
        self.assertIsNone(self.cluster.get("n"))

    @needs("gateways")
    def test_a_command_too_large_to_retry_is_not_sent(self):
        ann = self.start()
        request = ["SESSION", "DO", ann("token"), "APPEND", "log", b"x" * (63 << 20)]
        size = (127 << 20) - sum(map(len, redis.Connection().pack_command(*request)))
        with self.proxy.rule("APPEND", cut_reply=0), self.fails("refused"):
            ann.execute("APPEND", "log", b"x" * size)  # As a DO, it takes exactly 64 MiB.
        self.assertEqual(ann.execute("STRLEN", "log"), 0)

    # Rollbacks

    def test_a_rollback_names_what_was_sent_until_it_is_acknowledged(self):
        ann = self.start(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        commands = [[b"INCRBY", b"{a}", b"10"], [b"SET", b"{b}", b"\xffann's save"]]
        for command in commands:
            ann.execute(*command)
        roll_back()
        lost = [[number, command] for number, command in enumerate(commands, 2)]
        with self.fails("rollback", kept=1, lost=lost):
            ann("wait")
        with self.fails("rollback", kept=1, lost=lost):
            ann.execute("GET", "{a}")
        ann("acknowledge")
        self.assertEqual([ann.execute("GET", key) for key in ("{a}", "{b}")], [b"1", None])
        self.assertEqual(ann("issued"), 3)

    @needs("mirrors")
    def test_a_lost_worker_takes_nothing_from_a_session_that_has_moved_on(self) -> None:
        ann = self.start(*RARE_COMMITS)
        worker = self.cluster.pid("worker", 1)
        ann.execute("SET", "{a}", 1)
        ann("wait")
        self.assertEqual([ann.execute("INCR", key) for key in ("{a}", "{b}")], [2, 1])
        os.kill(worker, signal.SIGKILL)
        self.assertTrue(ann("wait"))
        until(lambda: self.cluster.status()["worldline"] > 1)
        self.assertEqual([ann.execute("GET", key) for key in ("{a}", "{b}")], [b"2", b"1"])

    def test_a_session_resumed_elsewhere_is_told_of_its_loss(self):
        ann = self.start(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        ann.execute("INCR", "{a}")
        token = ann("token")
        roll_back()
        resumed = self.resume_elsewhere(token)
        with self.fails("rollback", kept=1, lost=[[2, None]]):
            resumed("wait")
        resumed("acknowledge")
        self.assertEqual((resumed.execute("INCR", "{a}"), resumed("issued")), (2, 2))

    def test_a_loss_that_has_not_been_told_cannot_be_acknowledged(self):
        ann = self.start(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        ann.execute("INCR", "{a}")
        token = ann("token")
        roll_back()
        with self.fails("rollback"):
            self.resume_elsewhere(token)("wait")  # So the cluster knows by now.
        resumed = self.resume_elsewhere(token)
        resumed("acknowledge")
        with self.fails("rollback", kept=1, lost=[[2, None]]):
            resumed.execute("GET", "{a}")

    def test_a_rollback_settles_a_command_in_doubt(self):
        ann = self.start(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        ann.execute("INCR", "{a}")
        with self.proxy.rule("loot", hold_request=True):
            with self.fails("abandoned"):
                ann.abandon(100_000, "INCR", "loot{b}")
            roll_back()
        with self.fails("rollback", kept=1):
            try:
                ann.resolve()  # It may yet be answered, before the rollback.
            finally:
                ann("wait")
        ann("acknowledge")
        self.assertEqual((ann.execute("GET", "loot{b}"), ann("issued")), (None, 2))

    # The trade example. Player b is on node 0, and pays player a on node 1.

    def start_trading(self, *options: str, **settings: Any) -> Session:
        ann = self.start(*options, **settings)
        self.cluster.commit(("SET", "gold:{b}", 100), ("SET", "gold:{a}", 0))
        return ann

    def assert_purses(self, payer: int, payee: int) -> None:
        purses = [int(self.cluster.get(f"gold:{{{player}}}")) for player in "ba"]
        self.assertEqual(purses, [payer, payee])

    def stop_once_the_trade_is_recorded(self, ann: Session) -> int:
        """Has a pay b, whose worker is paused, so a third node must witness the commit. Returns that worker."""
        self.cluster.commit(("SET", "gold:{a}", 100))
        worker = self.cluster.pid("worker", 0)
        os.kill(worker, signal.SIGSTOP)
        self.driver.start("trade", ann.name, "a", "b", 30)
        until(lambda: self.cluster.unfinished_chains() == 1)
        self.cluster.commit(("GET", "gold:{a}"))
        return worker

    def fill(self, tag: str) -> None:
        with self.assertRaises(redis.OutOfMemoryError):
            for number in range(1000):
                self.cluster.commit(("SET", f"junk:{tag}:{number}", "x" * 400_000))

    def test_the_example_runs(self):
        self.start()
        urls = self.cluster.urls if "gateways" in self.traits else [self.cluster.urls[0][8:]]
        output = subprocess.check_output([*self.example, *urls], text=True)
        expected = (
            r"ann paid bob 70\nann cannot pay bob 70\n|\d+ trades .* 3200 gold of the 3200 .*\n"
        )
        self.assertTrue(re.fullmatch(expected, output), output)

    def test_a_trade_pays_once_when_its_record_survived_and_its_credit_did_not(self):
        ann = self.start_trading(*PATIENT, nodes=3)
        worker = self.stop_once_the_trade_is_recorded(ann)
        os.kill(worker, signal.SIGKILL)
        self.assertTrue(self.driver.finish())
        self.assertEqual(ann("issued"), 1)
        self.assert_purses(130, 70)

    def test_a_named_trade_happens_once_whichever_sessions_send_it(self):
        ann = self.start_trading(*QUICK_COMMITS)
        bob, order = Session(self.driver, "bob"), ("gold:{b}", "gold:{a}", 70)
        self.assertEqual([it("once", "order:1", 600, *order) for it in (ann, bob, ann)], [[30, 70]] * 3)
        with self.fails("command", code="CONFLICT"):
            bob("once", "order:1", 600, "gold:{b}", "gold:{a}", 1)
        for purse in (30, 100):
            self.cluster.commit(("SET", "gold:{b}", purse))
            with self.fails("command", code="INSUFFICIENT"):
                bob("once", "order:2", 600, *order)
        with self.assertRaises(Failed):
            bob("once", "gold:{a}", 600, *order)
        self.assertEqual([ann("issued"), bob("issued")], [2, 4])
        self.assert_purses(100, 70)

    @needs("gateways")
    def test_a_named_trade_is_not_sent_after_half_of_its_seconds(self):
        ann = self.start_trading()
        # No gateway sees an attempt, so each retry would begin it.
        with self.proxy.rule("order:1", answer=b"-INDOUBT no\r\n"), self.fails("in doubt", is_final=True):
            ann("once", "order:1", 4, "gold:{b}", "gold:{a}", 30)
        with self.fails("ended"):
            ann.resolve()

    def test_a_named_trade_that_is_held_up_for_half_of_its_seconds_never_begins(self):
        ann = self.start_trading(*QUICK_COMMITS, patience_ms=60_000)
        with self.proxy.rule("order:late", hold_request=True, cut_request=0) as rule:
            self.driver.start("once", ann.name, "order:late", 8, "gold:{b}", "gold:{a}", 30)
            until(lambda: rule.matches)
            time.sleep(4.1)
        with self.assertRaises(Failed):
            self.driver.finish()
        if "gateways" not in self.traits:
            self.assertEqual(ann.execute("INCR", "n"), 1)
        self.assert_purses(100, 0)

    def test_another_process_gets_the_outcome_of_a_named_trade_whose_client_and_worker_died(self):
        ann, order = self.start_trading(*PATIENT, nodes=3), ("order:{a}", 600, "gold:{b}", "gold:{a}", 30)
        worker = self.cluster.pid("worker", 0)
        os.kill(worker, signal.SIGSTOP)
        self.driver.start("once", ann.name, *order)
        until(lambda: self.cluster.unfinished_chains() == 1)
        self.driver.stop()
        os.kill(worker, signal.SIGKILL)
        self.connect(driver := self.new_driver())
        self.assertEqual(Session(driver, "bob")("once", *order), [70, 30])
        self.assert_purses(70, 30)

    def test_a_trade_ends_although_its_client_and_the_payees_worker_die(self):
        ann = self.start_trading(*PATIENT, nodes=3)
        worker = self.stop_once_the_trade_is_recorded(ann)
        self.driver.stop()
        os.kill(worker, signal.SIGKILL)
        until(lambda: self.cluster.get("gold:{b}") == b"130")
        self.assert_purses(130, 70)

    def test_no_gold_is_lost_when_the_trader_is_killed(self):
        self.start_trading(*QUICK_COMMITS)
        self.cluster.commit(("SET", "gold:{b}", 1_000_000))
        purse = lambda player: int(self.cluster.get(f"gold:{{{player}}}"))
        for kill in range(int(os.environ.get("KILLS", 5))):
            driver, before = self.new_driver(), purse("b")
            self.connect(driver)
            Session(driver, "ann")
            for _ in range(200):
                driver.start("trade", "ann", "b", "a", 1)
            until(lambda: purse("b") < before)
            time.sleep(kill % 20 / 2000)
            driver.stop()
            until(lambda: purse("a") + purse("b") == 1_000_000)

    def test_a_trade_leaves_an_earlier_loss_to_its_caller(self):
        ann = self.start_trading(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        ann.execute("HINCRBY", "inv:{a}", "sword", 1)
        roll_back()
        with self.fails("rollback", kept=1):
            ann("trade", "b", "a", 30)
        ann("acknowledge")
        self.assertTrue(ann("trade", "b", "a", 30))
        self.assert_purses(70, 30)

    def test_a_trade_pays_back_what_the_payee_cannot_take(self):
        ann = self.start_trading(*QUICK_COMMITS)
        self.cluster.commit(("RPUSH", "gold:{list}", 1))
        with self.fails("command", code="WRONGTYPE"):
            ann("trade", "b", "list", 30)
        self.assertEqual((ann("trade", "b", "a", 101), ann("issued")), (False, 2))
        self.assert_purses(100, 0)

    def test_a_trade_whose_credit_overflows_takes_nothing(self):
        ann = self.start_trading(*QUICK_COMMITS)
        self.cluster.commit(("SET", "gold:{rich}", 2**63 - 1))
        with self.fails("command"):
            ann("trade", "b", "rich", 30)
        self.assert_purses(100, 0)

    def test_a_trade_whose_reply_has_a_failed_credit_needs_repair_and_is_not_repeated(self) -> None:
        ann = self.start_trading(*QUICK_COMMITS)
        self.cluster.commit(("SET", "gold:{a}", 2**45 - 30))
        # The cluster would pay a failed credit back. So its sum becomes an error on the way, in either protocol.
        self.proxy.rewrites = {b":%d\r\n" % 2**45: b"-ERR no\r\n", b"\x05" + b"\x80" * 6 + b"\x10": b"\x04\x06ERR no"}
        with self.fails("needs repair"):
            ann("trade", "b", "a", 30)
        self.assertEqual((ann("wait"), ann("issued")), (True, 1))
        self.assert_purses(70, 2**45)

    def test_a_trade_does_not_begin_while_the_payees_shard_is_full(self):
        ann = self.start_trading("--max-memory", "8MiB", *QUICK_COMMITS)
        self.fill("{a}")
        # For a token, running out of memory is the command's own error.
        with self.fails("command", code="OOM") if "gateways" in self.traits else self.fails("refused"):
            ann("trade", "b", "a", 30)
        self.assert_purses(100, 0)

    def test_a_trade_outlasts_an_outage_longer_than_the_clients_patience(self):
        ann = self.start_trading("--op-timeout-ms", "500", patience_ms=1000)
        worker = self.cluster.pid("worker", 1)
        with paused(self.cluster.supervisor.pid):
            os.kill(worker, signal.SIGKILL)
            self.driver.start("trade", ann.name, "b", "a", 30)
            time.sleep(4)
        try:
            purses = (70, 30) if self.driver.finish() else None
        except Failed as failure:
            self.assertEqual(failure.kind, "unavailable")
            purses = (100, 0)
        self.assertTrue(ann("wait"))
        for key in ("gold:{a}", "gold:{b}"):
            self.cluster.await_shard(key)
        self.assert_purses(*purses)

    def test_a_trade_outlasts_a_credit_that_is_not_answered_in_time(self):
        ann = self.start_trading(timeout_ms=2000, patience_ms=2000)
        with self.proxy.rule("gold:{a}", hold_reply=True) as credit:
            self.driver.start("trade", ann.name, "b", "a", 30)
            until(lambda: credit.matches)
            time.sleep(3)
        self.assertTrue(self.driver.finish())
        self.assert_purses(70, 30)

    @needs("gateways")
    def test_a_trade_outlasts_a_doubt_longer_than_the_clients_patience(self):
        ann = self.start_trading(patience_ms=0)
        with (
            self.proxy.rule("RETRY", answer=b"-INDOUBT no\r\n") as retry,
            self.proxy.rule("gold:{a}", cut_request=0),
        ):
            self.driver.start("trade", ann.name, "b", "a", 30)
            until(lambda: retry.matches >= 3)
        self.assertTrue(self.driver.finish())
        self.assert_purses(70, 30)

    # Actions. Each is a debit and a credit, as two commands.

    def test_an_action_pays_once_when_the_debit_survived_and_the_credit_did_not(self):
        ann = self.start_trading(*RARE_COMMITS)
        roll_back = self.cluster.ready_a_loss()
        with self.proxy.rule("gold:{a}", hold_request=True) as credit:
            self.driver.start("act", ann.name, "gold:{b}", "gold:{a}", 30)
            until(lambda: credit.matches)
            self.cluster.commit(("GET", "gold:{b}"))
            self.cluster.begin_lost_work()
        until(lambda: self.cluster.get("gold:{a}") == b"30")
        roll_back()
        self.assertEqual((self.driver.finish(), ann("issued")), (70, 2))
        self.assert_purses(70, 30)

    def test_an_action_that_was_lost_whole_runs_again(self):
        ann = self.start_trading(*RARE_COMMITS)
        self.cluster.commit(("SET", "gold:{a}", 50))
        roll_back = self.ready_a_rollback(ann)
        self.driver.start("act", ann.name, "gold:{a}", "gold:{b}", 30)
        until(lambda: self.cluster.get("gold:{b}") == b"130")
        roll_back()
        self.assertEqual((self.driver.finish(), ann("issued")), (20, 3))
        with self.fails("command", code="INSUFFICIENT"):
            ann("act", "gold:{a}", "gold:{b}", 30)
        self.assert_purses(130, 20)

    def test_an_action_leaves_an_earlier_loss_to_its_caller(self):
        ann = self.start_trading(*RARE_COMMITS)
        roll_back = self.ready_a_rollback(ann)
        ann.execute("HINCRBY", "inv:{a}", "sword", 1)
        roll_back()
        with self.fails("rollback", kept=1):
            ann("act", "gold:{b}", "gold:{a}", 30)
        ann("acknowledge")
        self.assertTrue(ann("act", "gold:{b}", "gold:{a}", 30))
        self.assert_purses(70, 30)

    def test_an_action_outlasts_a_credit_that_is_not_answered_in_time(self):
        ann = self.start_trading(timeout_ms=2000, patience_ms=2000)
        with self.proxy.rule("gold:{a}", hold_reply=True) as credit:
            self.driver.start("act", ann.name, "gold:{b}", "gold:{a}", 30)
            until(lambda: credit.matches)
            time.sleep(3)
        self.assertEqual(self.driver.finish(), 70)
        self.assert_purses(70, 30)

    @needs("gateways")
    def test_an_action_outlasts_a_doubt_longer_than_the_clients_patience(self):
        ann = self.start_trading(patience_ms=0)
        with (
            self.proxy.rule("RETRY", answer=b"-INDOUBT no\r\n") as retry,
            self.proxy.rule("gold:{a}", cut_request=0),
        ):
            self.driver.start("act", ann.name, "gold:{b}", "gold:{a}", 30)
            until(lambda: retry.matches >= 3)
        self.assertEqual(self.driver.finish(), 70)
        self.assert_purses(70, 30)
