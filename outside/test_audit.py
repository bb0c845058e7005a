"""One small history that keeps every promise of `audit.py`, and doctored ones that it must reject."""

import copy
import unittest

from apps import COUNTERS, GOLD, NUMBERED, QUEUES, SWORDS, players
from audit import MESSAGES, QUEUE, SCRIPT, WATCH, WHOLE, Audit
from check import COMMITTED, Checker
from record import SILENCE, Exchange
from resp import Error

ANN, BOB = TAGS = ["{a}", "{b}"]
POPPED, MOVED, COUNTER = "{r}popped", "{q}moved", COUNTERS[0]
ROLLBACK = Error("ROLLBACK worldline=2 kept=0 issued=1 send SESSION ACK 2")


def do(name, at, reply, *command):
    return Exchange("DO", name, (command,), at, at + 0.5, reply if reply == SILENCE or isinstance(reply, Error) else [reply])


def script(name, at, before, place):
    commands = (("LINDEX", "{a}a", -1), ("RPUSH", "{a}a", name), ("RPUSH", "{a}b", name), ("GETSET", "{a}last", name))
    return Exchange("DO", name, commands, at, at + 0.5, [[before, place, place, before]])


def honest():
    state = {f"{tag}stream-of-scripts": [] for tag in TAGS + NUMBERED}
    for player in sum(players(TAGS), []):
        state |= {f"{player}purse": GOLD, f"{player}bag": SWORDS, f"{player}trades": []}
    state |= {key + end: [] for key in QUEUES for end in ("", "-done")} | {key + end: [] for key in COUNTERS for end in ("", "-log")}
    state |= {"{a}purse": GOLD - 30, "{b}purse": GOLD + 30, "{a}bag": SWORDS + 1, "{b}bag": SWORDS - 1, "{a}trades": ["c1"], "{b}trades": ["c1"],
              "{a}stream-of-scripts": [["1-0", ["name", "s1"]], ["2-0", ["name", "s2"]]],
              POPPED: ["j2"], f"{MOVED}-done": ["j3"], COUNTER: "1", f"{COUNTER}-log": ["w1"]}
    lists = {tag + end: ["s1", "s2"] if tag == ANN else [] for tag in TAGS + NUMBERED for end in "ab"}
    durable = [do("c1", 1, [GOLD - 30, SWORDS - 1, GOLD + 30, SWORDS + 1, 1, 1, 1], "CHAIN", ANN, BOB, 30, 1, "c1"),
               do("c2", 2, Error("INSUFFICIENT"), "CHAIN", ANN, BOB, 5, 99, "c2"),
               do("j1", 3, 1, "PUSH", POPPED, "j1"), do("j2", 4, 2, "PUSH", POPPED, "j2"), do("t1", 5, [POPPED, "j1"], "TAKE", POPPED),
               do("j3", 6, 1, "PUSH", MOVED, "j3"), do("t2", 7, "j3", "TAKE", MOVED)]
    durable[1] = durable[1]._replace(reply=[durable[1].reply])
    rolled_back = [do("m1", 1, 1, "PUBLISH", "news:p", "m1"), do("m2", 2, ROLLBACK, "PUBLISH", "news:p", "m2")]
    heard = [("news:trades", "c1"), ("news:{a}", "s1"), ("news:{a}", "s2")]
    apps = dict(tags=TAGS, state=state, backups=[(9, copy.deepcopy(state))],
                sessions=dict(d=dict(kind="durable", log=durable), p=dict(kind="connection", log=rolled_back)),
                watches=[dict(port="durable", key=COUNTER, name="w1", value=1, reply=["OK", 1]),
                         dict(port="fast", key=COUNTER, name="w2", value=1, reply=None)],
                subscriptions=[dict(channels=None, opened=0.1, subscribed=0.2, closed=None, heard=heard)])
    sessions = dict(app0=dict(kind="connection", log=[script("s1", 1, None, 1), script("s2", 2, "s1", 2)]))
    return dict(sessions=sessions, lists=lists, statuses=[], calm=[], max_loss_s=1, backups=[(9, lists)], apps=apps, faultless=[(0, 1)])


class DoctoredHistories(unittest.TestCase):
    def setUp(self):
        self.history = honest()
        self.apps = self.history["apps"]
        self.state, self.backup, self.log = self.apps["state"], self.apps["backups"][0][1], self.apps["sessions"]["d"]["log"]
        self.spell = self.apps["subscriptions"][0]

    def violations(self):
        return Audit(Checker(self.history)).checker.violations

    def rejects(self, promise, words):
        found = self.violations()
        self.assertTrue(any(broken == promise and words in complaint for broken, complaint in found), found)

    def undo_the_trade(self, state):
        for player in TAGS:
            state |= {f"{player}purse": GOLD, f"{player}bag": SWORDS, f"{player}trades": []}

    def test_the_honest_history_passes(self):
        self.assertEqual(self.violations(), [])

    def test_a_debit_that_was_not_paid_back(self):
        self.state["{a}purse"] -= 5
        self.rejects(WHOLE, "its trades make")

    def test_a_sword_credited_twice_in_a_backup(self):
        self.backup["{a}bag"] += 1
        self.rejects(WHOLE, "in a backup")

    def test_a_chain_that_stopped(self):
        self.state["{b}trades"] = []
        self.rejects(WHOLE, "ran in part")

    def test_a_step_that_ran_twice(self):
        self.state["{b}trades"] *= 2
        self.rejects(WHOLE, "ran twice")

    def test_an_answered_chain_that_is_gone(self):
        self.undo_the_trade(self.state)
        self.rejects(WHOLE, "is gone")

    def test_a_backup_without_an_answered_chain(self):
        self.undo_the_trade(self.backup)
        self.rejects(WHOLE, "lacks")

    def test_a_refused_chain_that_ran(self):
        self.log[0] = self.log[0]._replace(reply=Error("TRYAGAIN"))
        self.rejects(WHOLE, "but ran")

    def test_an_answered_chain_that_is_rolled_back(self):
        self.apps["sessions"]["p"]["log"][0] = self.log.pop(0)
        self.rejects(COMMITTED, "were committed")

    def test_a_stream_that_lost_a_scripts_entry(self):
        self.state["{a}stream-of-scripts"].pop()
        self.rejects(SCRIPT, "differs")

    def test_a_backup_that_changed_an_id(self):
        self.backup["{a}stream-of-scripts"][1][0] = "3-0"
        self.rejects(SCRIPT, "ids")

    def test_a_lost_job(self):
        self.state[POPPED] = []
        self.rejects(QUEUE, "lost 1")

    def test_a_lost_job_is_not_excused_by_an_unanswered_move(self):
        self.log[-1], self.state[f"{MOVED}-done"] = do("t2", 7, SILENCE, "TAKE", MOVED), []
        self.rejects(QUEUE, "lost 1")

    def test_a_job_given_twice(self):
        self.log.append(do("t3", 8, [POPPED, "j1"], "TAKE", POPPED))
        self.rejects(QUEUE, "was given to")

    def test_a_popped_job_that_came_back(self):
        self.state[POPPED].insert(0, "j1")
        self.rejects(QUEUE, "2 times")

    def test_a_job_that_nobody_took(self):
        self.log.pop()
        self.rejects(QUEUE, "by nobody")

    def test_jobs_out_of_order(self):
        self.log[4], self.state[POPPED] = do("t1", 5, [POPPED, "j2"], "TAKE", POPPED), ["j1"]
        self.rejects(QUEUE, "passed over")

    def test_a_waiter_that_slept_beside_a_job(self):
        self.log.append(do("t3", 8, None, "TAKE", POPPED))
        self.rejects(QUEUE, "passed over")

    def test_two_watchers_that_both_won(self):
        self.apps["watches"][1]["reply"] = ["OK", 2]
        self.state[f"{COUNTER}-log"].append("w2")
        self.rejects(WATCH, "had changed")
        self.rejects(WATCH, "missed an increment")

    def test_a_failed_watch_that_ran(self):
        self.apps["watches"][0]["reply"] = None
        self.rejects(WATCH, "but ran")

    def test_a_message_that_was_heard_and_rolled_back(self):
        self.spell["heard"].append(("news:p", "m1"))
        self.rejects(MESSAGES, "did not survive")

    def test_a_message_heard_twice(self):
        self.spell["heard"].append(("news:trades", "c1"))
        self.rejects(MESSAGES, "twice")

    def test_messages_out_of_order(self):
        self.spell["heard"].reverse()
        self.rejects(MESSAGES, "out of order")

    def test_a_missed_message_needs_a_disconnection(self):
        self.spell["heard"].pop()
        self.rejects(MESSAGES, "missed")
        self.spell["closed"] = 3
        self.assertEqual(self.violations(), [])

    def test_a_gap_before_a_disconnection(self):
        self.spell["closed"] = 3
        del self.spell["heard"][1]
        self.rejects(MESSAGES, "missed")

    def test_a_disconnection_with_no_fault(self):
        self.spell["closed"] = 0.5
        self.rejects(MESSAGES, "no fault")
