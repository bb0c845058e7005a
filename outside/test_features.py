"""Doctored histories. Each takes one that keeps every promise, changes one thing, and must be failed for the right promise."""

import unittest
from typing import Any

from features.history import OPENING, WELL, Call, Fate, History, Loss, Outage, Place, State, Subscription
from features.rules import Judge, as_of

A, B, LEFT, RIGHT = (0, "{a}steps"), (0, "{b}steps"), (0, "{a}left"), (0, "{a}right")
ANN, BOB, DRAWN, WATCHED = (0, "{a}account"), (0, "{b}account"), (0, "{a}drawn"), (0, "{a}watched")
JOBS, DONE, STREAM, SAID, TIMERS = (0, "{a}jobs"), (0, "{a}done"), (0, "{a}stream"), (0, "{a}said"), (0, "{a}timers")
PUSHED, FIRST, SECOND, SECRET = (0, "{a}pushed"), (1, "{a}ordered"), (2, "{a}ordered"), (0, "{a}secret")


class DoctoredHistories(unittest.TestCase):
    def add(self, name: str, kind: str, *pushes: Place, fate: Fate = Fate.FINAL, **more: Any) -> Call:
        call = self.calls[name] = Call("client", kind, name, pushes, sent=1, replied=2, fate=fate, final_at=2, **more)
        self.history.calls.append(call)
        for place in pushes if fate is not Fate.NEVER else ():
            self.lists.setdefault(place, []).append(name)
        return call

    def setUp(self) -> None:
        self.history, self.state, self.calls = History(has_mirrors=True), State(), dict[str, Call]()
        self.lists, self.values = self.state.lists, self.state.values
        self.add("push", "push", PUSHED, ranks=(1,))
        self.add("trade", "chain", A, B, detail=("{a}", "{b}", 3, 1), ranks=(1, 1))
        self.add("refused", "chain", A, B, detail=("{a}", "{b}", 99, 1), fate=Fate.NEVER)
        self.values[ANN] = {"gold": str(OPENING - 3), "swords": str(OPENING + 1)}
        self.values[BOB] = {"gold": str(OPENING + 3), "swords": str(OPENING - 1)}
        self.add("debits", "gauge", detail=self.add("credits", "read", reply="5"), reply=str(WELL - 5))
        self.add("script", "script", LEFT, RIGHT, detail=DRAWN, reply=[1, 1, "7"], ranks=(1, 1))
        self.values[DRAWN] = {"script": "7"}
        self.add("first", "watch", WATCHED)
        self.add("second", "watch", WATCHED, detail="first")
        for name in ("popped", "moved", "waiting"):
            self.add(name, "job", detail=JOBS)
        self.add("pop", "pop", detail=JOBS, reply=[JOBS[1], "popped"])
        self.add("move", "move", detail=DONE, reply="moved")
        self.lists |= {JOBS: ["waiting"], DONE: ["moved"]}
        self.add("entry", "entry", STREAM, reply="1-0")
        self.add("delivery", "delivery", detail=STREAM, reply=[[STREAM[1], [["1-0", ["name", "entry"]]]]])
        self.state.ids[STREAM], self.state.owners[STREAM] = {"entry": "1-0"}, {"1-0": "client"}
        for name in ("one", "two", "three"):
            self.add(name, "message", SAID)
        self.add("timer", "timer", TIMERS)
        self.hearer, self.timekeeper = Subscription(SAID, False, 0, ["one", "two", "three"]), Subscription(TIMERS, True, 0, ["timer"])
        self.history.subscriptions = [self.hearer, self.timekeeper]
        self.add("earlier", "ordered", FIRST, fate=Fate.OPEN, detail="earlier")
        self.add("later", "ordered", SECOND, fate=Fate.OPEN, detail="earlier")
        self.add("trespass", "trespass", SECRET, fate=Fate.NEVER)
        self.outage, self.loss = Outage("cut zone", 9, {4, 5}, 1, [0.1] * 4 + [2, 2]), Loss("client", 3, {4})
        self.history.outages, self.history.losses = [self.outage], [self.loss]

    def breaks(self, *promises: str) -> None:
        violations = Judge(self.history, self.state).violations()
        self.assertEqual({promise for promise, _ in violations}, set(promises), violations)

    def test_the_undoctored_history_passes(self) -> None:
        self.breaks()

    def test_a_redirected_push_that_ran_twice(self) -> None:
        self.lists[PUSHED].append("push")
        self.breaks("P85")

    def test_a_redirected_push_that_is_overtaken(self) -> None:
        self.add("behind", "pipelined", PUSHED, detail=self.add("ahead", "pipelined", PUSHED, reply=2))
        self.breaks()
        self.lists[PUSHED][1:] = ["behind", "ahead"]
        self.breaks("P85")

    def test_a_chain_that_ran_in_part(self) -> None:
        self.calls["trade"].fate, self.lists[B] = Fate.OPEN, []
        self.breaks("P73")

    def test_an_answered_chain_that_is_gone(self) -> None:
        self.lists[A], self.lists[B] = [], []
        self.values[ANN] = self.values[BOB] = {"gold": str(OPENING), "swords": str(OPENING)}
        self.breaks("P73")
        self.history = as_of(self.history, 3)
        self.breaks("P73")
        # A backup that began before its reply need not hold it.
        self.history = as_of(self.history, 1.5)
        self.breaks()

    def test_a_chain_that_ran_although_it_was_refused(self) -> None:
        self.calls["trade"].fate = Fate.NEVER
        self.breaks("P73")

    def test_a_debit_that_is_not_paid_back(self) -> None:
        self.values[ANN]["gold"] = str(OPENING - 4)
        self.breaks("P74")

    def test_a_repeat_that_gets_another_outcome(self) -> None:
        self.calls["trade"].outcomes = [[17, 19, 23, 21, 1, 1]] * 2
        self.breaks()
        self.calls["trade"].outcomes[1] = [14, 18, 26, 22, 2, 2]
        self.breaks("P74")

    def test_a_credit_that_is_seen_before_its_debit(self) -> None:
        self.calls["credits"].reply = "6"
        self.breaks("P75")

    def test_a_script_that_survives_in_part(self) -> None:
        self.calls["script"].fate, self.values[DRAWN] = Fate.OPEN, {}
        self.breaks("P76")

    def test_a_script_that_was_run_again(self) -> None:
        self.values[DRAWN]["script"] = "8"
        self.breaks("P76")

    def test_a_final_reply_that_saw_another_order(self) -> None:
        self.calls["script"].ranks = (1, 2)
        self.breaks("P76")

    def test_a_loaded_script_that_is_forgotten(self) -> None:
        self.add("forgotten", "script", fate=Fate.OPEN, surprise="NOSCRIPT No matching script")
        self.breaks("P77")

    def test_a_transaction_that_ran_although_its_watched_key_changed(self) -> None:
        self.calls["second"].detail = None
        self.breaks("P78")

    def test_a_job_that_is_popped_and_still_there(self) -> None:
        self.lists[JOBS].append("popped")
        self.breaks("P79")

    def test_a_job_that_is_moved_twice(self) -> None:
        self.add("again", "move", detail=DONE, reply="moved")
        self.breaks("P79")

    def test_a_move_that_was_undone(self) -> None:
        self.lists[JOBS].append(self.lists[DONE].pop())
        self.breaks("P79")

    def test_a_job_that_vanishes_with_no_pop_in_doubt(self) -> None:
        self.lists[JOBS] = []
        self.breaks("P79")
        self.add("doubt", "pop", fate=Fate.OPEN, detail=JOBS).replied = float("inf")
        self.breaks()

    def test_an_entry_whose_id_changed(self) -> None:
        self.calls["entry"].reply = "2-0"
        self.breaks("P80")

    def test_an_entry_that_is_delivered_twice(self) -> None:
        self.add("again", "delivery", detail=STREAM, reply=self.calls["delivery"].reply)
        self.breaks("P80")

    def test_a_delivery_that_is_forgotten(self) -> None:
        self.state.owners[STREAM] = {}
        self.breaks("P80")

    def test_a_lost_delivery_that_survives(self) -> None:
        self.calls["delivery"].fate = Fate.NEVER
        self.breaks("P80")

    def test_a_message_that_is_heard_and_rolled_back(self) -> None:
        self.calls[self.lists[SAID].pop()].fate = Fate.OPEN
        self.breaks("P81")

    def test_messages_that_are_repeated_reordered_or_missed(self) -> None:
        for heard in (["one", "two", "two", "three"], ["two", "one", "three"], ["one", "three"], ["two", "three"], ["one", "two"]):
            self.hearer.heard = heard
            self.breaks("P82")

    def test_a_disconnected_subscriber_may_miss_only_the_last(self) -> None:
        self.hearer.is_connected, self.hearer.heard = False, ["one"]
        self.breaks()
        self.hearer.heard.append("three")
        self.breaks("P82")

    def test_an_expiry_that_is_missed_repeated_or_unfounded(self) -> None:
        for heard in ([], ["timer", "timer"], ["timer", "lost"]):
            self.timekeeper.heard = heard
            self.breaks("P83")

    def test_a_write_that_lands_in_another_database(self) -> None:
        self.lists[FIRST].append("later")
        self.breaks("P84")

    def test_databases_that_roll_back_apart(self) -> None:
        self.lists[FIRST] = []
        self.breaks("P84")

    def test_a_write_beyond_its_users_rights(self) -> None:
        self.calls["trespass"].fate, self.lists[SECRET] = Fate.OPEN, ["trespass"]
        self.breaks("P86")

    def test_a_lost_zone_that_leaves_a_shard_out_of_service(self) -> None:
        self.outage.commits_s[4] = float("inf")
        self.breaks("P87")

    def test_a_lost_zone_that_costs_two_rollbacks(self) -> None:
        self.outage.rollbacks = 2
        self.breaks("P87")

    def test_a_loss_that_mirrors_should_have_prevented(self) -> None:
        for self.loss.shards, self.loss.replied in (({3}, 3), ({4, 5}, 3), ({4}, 10)):
            self.breaks("P88")

    def test_a_shard_that_waits_for_a_lost_machine_despite_mirrors(self) -> None:
        self.outage.commits_s[0] = 2.1
        self.breaks("P89")
