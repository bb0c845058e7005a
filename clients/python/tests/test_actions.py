"""`run`, abandoned at each of its steps. `clients/scenarios/actions.py` has what all libraries share."""

import itertools
import os
import signal
import unittest
from contextlib import suppress
from typing import Any
from unittest import mock

import tidemark
from cluster import Cluster  # type: ignore[import-not-found]

# Nothing is committed in a test's time, unless somebody waits for it.
COMMITS_ON_REQUEST = ("--checkpoint-ms", "60000", "--max-loss-ms", "600000", "--lease-ms", "60000", "--on-crash", "rollback")


class Actions(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster(*COMMITS_ON_REQUEST)
        self.addCleanup(self.cluster.stop)
        self.client = tidemark.Client(self.cluster.urls[0], direct=False)
        self.addCleanup(self.client.close)

    def interrupt_a_trade(self, point: int) -> bool:
        """Interrupts it before or after a request, once a rollback has taken its credits. Returns whether it ended first."""
        session, perform, points = self.client.session(), self.client._perform, itertools.count()
        self.cluster.commit(("SET", "gold:{b}", 100), ("SET", "gold:{a}", 0))
        victims = [self.cluster.pid("worker", 1)]

        def trade(action: tidemark.Action) -> None:
            action.debit("gold:{b}", 30)
            self.cluster.commit(("GET", "gold:{b}"))
            for _ in range(2):
                action.execute("INCRBY", "gold:{a}", 15)
            if victims:
                os.kill(victims.pop(), signal.SIGKILL)
                self.cluster.await_shard("gold:{a}")

        def interrupted(step: Any) -> Any:
            counts = step and not victims
            if counts and next(points) == point:
                raise KeyboardInterrupt
            result = perform(step)
            if counts and next(points) == point:
                raise KeyboardInterrupt
            return result

        has_ended = False
        with mock.patch.object(self.client, "_perform", interrupted), suppress(KeyboardInterrupt):
            session.run(trade)
            has_ended = True
        try:
            if session.in_doubt:
                session.resolve()
            session.wait_committed()
        except tidemark.RollbackError as rollback:
            session.acknowledge()
            for _, command in rollback.lost:
                session.execute(*command or ())
        self.assertEqual([session.execute("GET", key) for key in ("gold:{b}", "gold:{a}")], [b"70", b"30"], point)
        return has_ended

    def test_redoing_what_an_interrupted_run_is_said_to_have_lost_pays_once(self) -> None:
        for point in itertools.count():
            if self.interrupt_a_trade(point):
                break
            self.doCleanups()
            self.setUp()
        self.assertGreaterEqual(point, 10)

    def test_an_action_that_has_ended_sends_nothing(self) -> None:
        session = self.client.session()
        ended = session.run(lambda action: action)
        self.assertRaisesRegex(tidemark.TidemarkError, "has ended", ended.execute, "INCR", "n")
        self.assertRaisesRegex(tidemark.TidemarkError, "has ended", session.run, lambda _: ended.execute("INCR", "n"))
        self.assertEqual(session.issued, 0)
