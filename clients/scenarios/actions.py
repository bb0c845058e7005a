"""Scenarios in which the runner steers an action, command by command, and disturbs its `run`."""

from contextlib import suppress
from typing import Any

from driver import Failed, Session
from scenarios import Scenarios, needs

DEBIT, CREDIT, FEE = [b"DEBIT", b"gold:{b}", b"30"], [b"INCRBY", b"gold:{a}", b"25"], [b"INCRBY", b"gold:{a}", b"5"]
TRADE = [DEBIT, CREDIT, FEE]
CALLS: list[list[Any]] = [["act", "gold:{b}", "n", 1], ["wait"], ["transact", "n", "n"], ["trade", "b", "a", 1], ["token"]]
# Nothing is committed in a scenario's time, unless somebody waits for it.
COMMITS_ON_REQUEST = ("--checkpoint-ms", "60000", "--max-loss-ms", "600000", "--lease-ms", "60000", "--on-crash", "rollback")


class WithActions(Scenarios):
    def begin_with_a_committed_debit(self) -> Session:
        # With no other server to turn to, a library makes no retry, which would wait for commit.
        self.reaches_cluster_ports = False
        ann = self.start_trading(*COMMITS_ON_REQUEST, patience_ms=600_000, timeout_ms=60_000, urls=lambda urls: urls[:1])
        ann("begin")
        self.assertEqual(ann.step(*DEBIT), 70)
        self.cluster.commit(("GET", "gold:{b}"))
        return ann

    def lose(self, session: Session, *commands: list[bytes]) -> None:
        """Has the action's commands answered, and then taken by a rollback."""
        roll_back = self.cluster.ready_a_loss()
        self.cluster.commit(("INCR", "{a}"), ("INCR", "{b}"))
        self.cluster.begin_lost_work()
        for command in commands:
            session.step(*command)
        roll_back()
        self.cluster.await_shard("gold:{a}")

    def assert_told_until_acknowledged(self, session: Session, kept: int) -> None:
        lost = [list(it) for it in enumerate(TRADE[kept:], kept + 1)]
        with self.fails("rollback", "unavailable"):
            session("token")
        for call in CALLS:
            with self.fails("rollback", kept=kept, lost=lost):
                session(*call)
        session("acknowledge")
        for command in TRADE[kept:]:
            session.execute(*command)
        self.assertEqual((session("wait"), session("issued")), (True, 3))
        self.assert_purses(70, 30)

    @needs("holding")
    def test_run_refuses_every_other_call_between_its_commands(self) -> None:
        ann = self.begin_with_a_committed_debit()

        def assert_held() -> None:
            for call in [*CALLS, ["acknowledge"], ["resolve"]]:
                with self.fails("busy", "unresolved"):
                    ann(*call)

        assert_held()
        self.lose(ann, CREDIT, FEE)
        assert_held()
        self.assertFalse(ann("end"))
        assert_held()
        self.assertEqual([ann.step(*command) for command in TRADE], [70, 25, 30])
        self.assertTrue(ann("end"))
        self.assertEqual((ann.execute("GET", "n"), ann("issued")), (None, 4))

    def test_a_loss_that_an_action_has_made_good_is_not_told(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT)
        with self.fails("rollback", kept=1):
            ann.step(*FEE)
        self.assertFalse(ann("end"))
        self.assertEqual([ann.step(*command) for command in TRADE], [70, 25, 30])
        self.assertEqual((ann("end"), ann("wait"), ann("issued")), (True, True, 3))

    @needs("queue")
    def test_an_action_cannot_acknowledge_its_own_loss(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT)
        with self.fails("rollback"):
            ann.step(*FEE)
        for verb in ("acknowledge", "token"):
            with self.fails("busy"):
                ann(verb)
        self.assertFalse(ann("end"))

    def test_an_action_that_does_not_repeat_itself_leaves_its_loss_to_be_told(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT, FEE)
        self.assertFalse(ann("end"))
        with self.fails("refused"):
            ann("end")
        self.assert_told_until_acknowledged(ann, kept=1)

    def test_an_action_that_stops_short_on_the_same_replies_leaves_its_loss_to_be_told(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT, FEE)
        self.assertFalse(ann("end"))
        self.assertEqual((ann.step(*DEBIT), ann.step(*CREDIT), ann("end")), (70, 25, True))
        self.assert_told_until_acknowledged(ann, kept=2)

    def test_an_action_that_gets_another_reply_need_not_send_what_it_had_lost(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT, FEE)
        self.assertFalse(ann("end"))
        self.cluster.commit(("INCR", "gold:{a}"))
        self.assertEqual((ann.step(*DEBIT), ann.step(*CREDIT), ann("end")), (70, 26, True))
        self.assertEqual((ann("wait"), ann("issued")), (True, 2))

    def cancel_after_repeating(self, count: int) -> Session:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT, FEE)
        self.assertFalse(ann("end"))
        for command in TRADE[:count]:
            ann.step(*command)
        ann("cancel")
        return ann

    @needs("cancelling")
    def test_a_run_that_is_cancelled_after_a_rollback_leaves_its_loss_to_be_told(self) -> None:
        self.assert_told_until_acknowledged(self.cancel_after_repeating(0), kept=1)

    @needs("cancelling")
    def test_a_cancelled_run_has_not_lost_what_it_did_again(self) -> None:
        self.assert_told_until_acknowledged(self.cancel_after_repeating(2), kept=2)

    @needs("cancelling")
    def test_a_cancelled_run_that_did_everything_again_has_nothing_to_tell(self) -> None:
        ann = self.cancel_after_repeating(3)
        self.assertEqual((ann.execute(*DEBIT), ann("wait")), (40, True))
        self.assert_purses(40, 30)

    @needs("cancelling")
    def test_a_cancelled_run_tells_of_two_rollbacks_as_one(self) -> None:
        ann = self.begin_with_a_committed_debit()
        self.lose(ann, CREDIT, FEE)
        self.assertFalse(ann("end"))
        ann.step(*DEBIT)
        self.lose(ann, CREDIT)
        ann("cancel")
        self.assert_told_until_acknowledged(ann, kept=1)

    def test_a_run_that_cannot_learn_what_it_kept_ends_in_a_final_doubt(self) -> None:
        ann = self.start_trading()
        ann("begin")
        ann.step(*DEBIT)
        self.cluster.replace()
        with suppress(Failed):
            ann.step(*CREDIT)
        with self.fails("in doubt", is_final=True):
            ann("end")
