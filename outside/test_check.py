"""The checker must fail. Each test doctors one honest history, and names the promise that this breaks."""

import unittest

import check
from record import SILENCE, Exchange
from resp import Error


def rollback(worldline, kept, issued):
    return Error(f"ROLLBACK worldline={worldline} kept={kept} issued={issued} so send SESSION ACK {worldline}")


TOLD = rollback(2, 1, 3)


def push(key, name, at, reply, verb="DO"):
    return Exchange(verb, name, (("RPUSH", key, name),), at, at + 0.01, reply)


def read(key, name, at, reply):
    return Exchange("DO", name, (("LINDEX", key, -1),), at, at + 0.01, [reply])


def ask(verb, at, reply, wait_ms=10):
    return Exchange(verb, None, (("SESSION", verb, wait_ms),), at, at + 0.01, reply)


def swap(name, at, place, overwritten):
    commands = (("LINDEX", "xa", -1), ("RPUSH", "xa", name), ("RPUSH", "xb", name), ("GETSET", "xlast", name))
    return Exchange("DO", name, commands, at, at + 0.01, [[f"cat{place - 1}" if place > 1 else None, place, place, overwritten]])


def lock(name, at, place, deadline_ms, found):
    commands = (("RPUSH", "l", name), ("SET", "lock", name, "NX", "GET", "PXAT", deadline_ms))
    return Exchange("DO", name, commands, at, at + 0.01, [[place, found]])


class DoctoredHistories(unittest.TestCase):
    def setUp(self):
        self.ann = [
            push("a", "ann1", 1.0, [1]),
            ask("INFO", 1.1, {"worldline": 1, "issued": 1, "committed": 1}),
            push("b", "ann2", 2.0, [1]),
            push("a", "ann3", 2.5, [2]),
            ask("WAIT", 3.0, TOLD),
            push("a", "ann4", 3.1, TOLD),
            ask("ACK", 3.2, "token"),
            push("a", "ann5", 4.0, SILENCE),
            push("a", "ann5", 4.1, [2], "RETRY"),
        ]
        both = (("LINDEX", "b", -1), ("RPUSH", "b", "bob3"), ("RPUSH", "c", "bob3"))
        self.bob = [
            read("a", "bob1", 5.0, "ann5"),
            push("b", "bob2", 5.1, [1]),
            Exchange("DO", "bob3", both, 5.2, 5.3, [["bob2", 2, 1]]),
            push("a", "bob4", 5.4, Error("TRYAGAIN")),
            push("b", "bob5", 5.4, Error("HALTED")),
            push("b", "bob6", 5.4, SILENCE),
        ]
        self.cat = [swap("cat1", 1.0, 1, None), swap("cat2", 2.0, 2, "cat1")]
        self.lists = {"a": ["ann1", "ann5"], "b": ["bob2", "bob3"], "c": ["bob3"], "xa": ["cat1", "cat2"], "xb": ["cat1", "cat2"]}
        self.backup = {"a": ["ann1"], "b": [], "c": [], "xa": ["cat1"], "xb": ["cat1"]}
        self.dan = [lock("dan1", 2.0, 1, 103_000, None), lock("dan2", 2.9, 2, 109_000, "dan1"), lock("dan3", 3.1, 3, 104_000, None)]
        self.lists["l"], self.backup["l"] = ["dan1", "dan2", "dan3"], []
        self.blames = [({"worker 0 of node 1"}, ["worker 0 of node 1 restarted"]), (set(), [])]
        self.statuses, self.calm = [{0: 4}, {}, {0: 5}], [(0, 1.5)]

    def broken(self):
        sessions = {"ann": {"kind": "token", "log": self.ann}, "bob": {"kind": "connection", "log": self.bob}}
        sessions["cat"] = {"kind": "connection", "log": self.cat}
        sessions["dan"] = {"kind": "connection", "log": self.dan}
        history = dict(sessions=sessions, lists=self.lists, statuses=self.statuses, calm=self.calm, max_loss_s=1,
                       backups=[(1.5, self.backup)], epoch=100, blames=self.blames)
        return {promise for promise, _ in check.Checker(history).violations}

    def breaks(self, promise):
        self.assertIn(promise, self.broken())

    def test_the_honest_history_passes(self):
        self.assertEqual(self.broken(), set())

    def test_a_connection_may_lose_its_tail_untold(self):
        self.lists.update(b=["bob2"], c=[])
        self.assertEqual(self.broken(), set())

    def test_a_committed_write_that_is_gone(self):
        self.lists["a"].remove("ann1")
        self.breaks(check.COMMITTED)

    def test_a_retry_that_was_answered_and_then_lost(self):
        self.ann.append(ask("INFO", 4.2, rollback(3, 1, 2)))
        self.breaks(check.COMMITTED)

    def test_a_hole_in_a_session(self):
        self.lists["b"].remove("bob2")
        self.breaks(check.PREFIX)

    def test_a_retry_applied_twice(self):
        self.lists["a"].append("ann5")
        self.breaks(check.PREFIX)

    def test_half_a_transaction(self):
        self.lists["c"] = []
        self.breaks(check.PREFIX)

    def test_a_write_that_nobody_sent(self):
        self.lists["c"].append("ghost")
        self.breaks(check.PREFIX)

    def test_a_surviving_read_of_a_lost_write(self):
        self.bob[0] = read("a", "bob1", 2.6, "ann3")
        self.breaks(check.ORPHAN)

    def test_a_surviving_write_on_top_of_a_lost_one(self):
        self.bob[1] = push("b", "bob2", 5.1, [2])
        self.breaks(check.ORPHAN)

    def test_a_write_called_lost_that_survived(self):
        self.lists["a"].append("ann3")
        self.breaks(check.TOLD)

    def test_a_session_served_before_it_acknowledges(self):
        del self.ann[6]
        self.breaks(check.TOLD)

    def test_a_rollback_told_to_a_session_that_lost_nothing(self):
        self.bob[3:] = [ask("INFO", 6, rollback(2, 3, 3))]
        self.breaks(check.TOLD)

    def test_a_commit_point_that_moves_backward(self):
        self.ann.insert(2, ask("WAIT", 1.2, 0))
        self.breaks(check.TOLD)

    def test_a_shard_whose_committed_goes_down(self):
        self.statuses.append({0: 4})
        self.breaks(check.TOLD)

    def test_a_loss_longer_than_the_bound(self):
        self.ann[2] = push("b", "ann2", 1.4, [1])
        self.breaks(check.BOUNDED)

    def test_a_stale_read(self):
        self.bob[0] = read("a", "bob1", 5.0, "ann1")
        self.breaks(check.LINEARIZABLE)

    def test_a_read_from_the_future(self):
        self.bob[0] = read("a", "bob1", 3.5, "ann5")
        self.breaks(check.LINEARIZABLE)

    def test_a_refused_command_that_ran(self):
        self.lists["a"].append("bob4")
        self.breaks(check.PROTOCOL)

    def test_a_credit_that_ran_behind_a_refused_debit(self):
        self.lists["b"].append("bob5")
        self.breaks(check.PROTOCOL)

    def test_a_halted_session_that_is_served(self):
        self.bob.append(read("a", "bob7", 6, "ann5"))
        self.breaks(check.PREFIX)

    def test_a_session_that_is_halted_for_no_reason(self):
        self.cat.append(push("a", "cat3", 6, Error("HALTED")))
        self.breaks(check.PROTOCOL)

    def test_a_retry_told_to_try_again(self):
        self.ann.insert(8, push("a", "ann5", 4.05, Error("TRYAGAIN"), "RETRY"))
        self.breaks(check.PROTOCOL)

    def test_a_session_that_never_commits(self):
        self.ann.append(read("a", "ann6", 6, "ann5"))
        self.breaks(check.PROGRESS)

    def test_a_rollback_with_no_fault(self):
        self.calm = [(0, 10)]
        self.breaks(check.NEEDLESS)

    def test_an_overwrite_that_was_not_undone(self):
        self.cat[1] = swap("cat2", 2.0, 2, "lost")
        self.breaks(check.ORPHAN)

    def test_an_overwrite_that_was_undone_though_it_survived(self):
        self.cat[1] = swap("cat2", 2.0, 2, None)
        self.breaks(check.LINEARIZABLE)

    def test_a_second_loss_in_a_world_line_that_was_acknowledged(self):
        self.ann += [read("a", "ann6", 6, "ann5"), ask("INFO", 6.1, rollback(2, 2, 3))]
        self.breaks(check.TOLD)

    def test_a_wait_that_gives_up_early(self):
        self.ann.insert(1, ask("WAIT", 1.05, 0, wait_ms=300))
        self.breaks(check.PROTOCOL)

    def test_a_backup_that_lacks_what_was_committed_before_it(self):
        self.backup["a"] = []
        self.breaks(check.BACKUP)

    def test_a_backup_with_a_write_that_was_lost(self):
        self.backup["b"] = ["ann2"]
        self.breaks(check.BACKUP)

    def test_a_backup_with_a_session_but_not_what_it_read(self):
        self.backup["b"] = ["bob2"]
        self.breaks(check.BACKUP)

    def test_a_backup_with_half_a_transaction(self):
        self.backup["xb"] = []
        self.breaks(check.BACKUP)

    def test_a_key_that_expires_early(self):
        self.dan[2] = lock("dan3", 2.95, 3, 104_000, None)
        self.breaks(check.EXPIRY)

    def test_a_key_that_outlives_its_deadline(self):
        self.dan[2] = lock("dan3", 3.1, 3, 104_000, "dan1")
        self.breaks(check.EXPIRY)

    def test_an_expired_key_that_comes_back(self):
        self.dan.append(lock("dan4", 3.2, 4, 104_000, "dan1"))
        self.lists["l"].append("dan4")
        self.breaks(check.EXPIRY)

    def test_a_healthy_worker_given_up_on_with_its_relay(self):
        self.blames[0][1][0] += ", worker 2 of node 0 went silent"
        self.breaks(check.SPARED)

    def test_a_rollback_when_only_the_links_to_a_relay_were_cut(self):
        self.blames[1][1].append("worker 0 of node 1 went silent")
        self.breaks(check.SPARED)

    def test_a_rollback_that_no_line_explains(self):
        self.blames[0][1].append("no reason")
        self.breaks(check.SPARED)


def plain(command, name, at, reply, took=0.01):
    return Exchange("DO", name, (command,), at, at + took, reply)


def wait(at, reply):
    return Exchange("WAIT", None, (("SESSION", "WAIT", 300),), at, at + 0.05, reply)


class DoctoredShortages(unittest.TestCase):
    """Each kind of client gets `OOM` once."""

    def setUp(self):
        oom = Error("OOM command not allowed")
        self.logs = dict(token=[push("a", "ann1", 1, [oom]), push("a", "ann2", 2, [1], "RETRY")],
                         connection=[push("b", "bob1", 1, oom), push("b", "bob2", 1, Error("HALTED"))],
                         durable=[push("c", "dur1", 1, oom)])
        self.lists, self.has_memory_limit = dict(a=["ann2"], b=[], c=[]), True

    def broken(self):
        sessions = {kind: {"kind": kind, "log": log, "opened": 0} for kind, log in self.logs.items()}
        history = dict(sessions=sessions, lists=self.lists, statuses=[], calm=[], max_loss_s=1, op_timeout_s=3, backups=[],
                       has_memory_limit=self.has_memory_limit)
        return {promise for promise, _ in check.Checker(history).violations}

    def test_the_honest_history_passes(self):
        self.assertEqual(self.broken(), set())

    def test_oom_with_no_limit(self):
        self.has_memory_limit, logs = False, self.logs
        for kind, key in zip(logs, "abc"):
            self.logs, self.lists["a"] = {kind: logs[kind]}, ["ann2"] if key == "a" else []
            self.assertEqual(self.broken(), {check.PLAIN if kind == "durable" else check.PROTOCOL})

    def test_a_write_that_got_oom_and_ran(self):
        for key, name, promise in [("a", "ann1", check.PROTOCOL), ("b", "bob1", check.PROTOCOL), ("c", "dur1", check.PLAIN)]:
            self.setUp()
            self.lists[key].append(name)
            self.assertIn(promise, self.broken())

    def test_a_tokens_oom_that_took_no_number(self):
        self.logs["token"].append(ask("INFO", 3, {"worldline": 1, "issued": 1, "committed": 1}))
        self.assertIn(check.PROTOCOL, self.broken())

    def test_a_connection_that_went_on_after_oom(self):
        self.logs["connection"][1], self.lists["b"] = push("b", "bob2", 1, [1]), ["bob2"]
        self.assertIn(check.PREFIX, self.broken())


class DoctoredPools(unittest.TestCase):
    """A rollback comes at about 3, a gateway dies at 9, and from 10 nothing may be lost."""

    def setUp(self):
        self.durable = [
            push("a", "dur1", 1.0, [1]),
            push("a", "dur2", 1.0, [2]),
            plain(("MGET", "xlast", "ylast"), "dur3", 2.5, [["cat2", None]]),
            plain(("RPUSH", "a", "dur4"), "dur4", 2.6, Error("TRYAGAIN"), took=3),
            plain(("RPUSH", "b", "dur5"), "dur5", 2.6, Error("INDOUBT"), took=3),
            read("a", "dur6", 6, "fast1"),
            push("a", "dur7", 9, SILENCE),
        ]
        self.fast = [
            push("a", "fast1", 1.5, [3]),
            wait(1.5, Error("ERR")),
            push("a", "fast2", 2.8, [4]),
            read("a", "fast3", 2.9, "fast2"),
            wait(3.5, Error("ERR")),
            wait(4, Error("ERR")),
            push("a", "fast4", 11, [4]),
            read("a", "fast5", 12, "fast4"),
        ]
        self.ann = [
            push("c", "ann1", 2.8, SILENCE),
            Exchange("REPEAT", "ann1", None, 2.8, 2.8, None),
            push("c", "ann1", 2.9, [1]),
            ask("INFO", 3.5, rollback(2, 0, 1)),
            ask("ACK", 3.6, "token"),
        ]
        self.cat = [swap("cat1", 1.0, 1, None), swap("cat2", 2.0, 2, "cat1"), push("d", "cat3", 11, [1])]
        self.lists = {"a": ["dur1", "dur2", "fast1", "fast4"], "b": ["dur5"], "c": [], "d": ["cat3"],
                      "xa": ["cat1", "cat2"], "xb": ["cat1", "cat2"]}
        self.backup = {key: [] for key in self.lists} | {"a": ["dur1", "dur2"]}

    def broken(self):
        logs = dict(durable=self.durable, fast=self.fast, token=self.ann, connection=self.cat)
        sessions = {kind: {"kind": kind, "log": log, "opened": 0} for kind, log in logs.items()}
        history = dict(sessions=sessions, lists=self.lists, statuses=[], calm=[(10, 20)], lossless_from=10, max_loss_s=1,
                       op_timeout_s=3, outages=[(8.9, 9.5)], backups=[(1.2, self.backup)])
        return {promise for promise, _ in check.Checker(history).violations}

    def breaks(self, promise):
        self.assertIn(promise, self.broken())

    def test_the_honest_history_passes(self):
        self.assertEqual(self.broken(), set())

    def test_a_durable_write_that_is_gone(self):
        self.durable.insert(3, push("b", "dur8", 2.55, [1]))
        self.breaks(check.FINAL)

    def test_a_durable_read_of_a_lost_write(self):
        self.durable[5] = read("a", "dur6", 2.9, "fast2")
        self.breaks(check.ORPHAN)

    def test_a_stale_durable_read(self):
        self.durable[5] = read("a", "dur6", 6, "dur2")
        self.breaks(check.LINEARIZABLE)

    def test_a_read_across_slots_of_a_lost_write(self):
        self.durable[2] = plain(("MGET", "xlast", "ylast"), "dur3", 2.5, [["cat2", "lost"]])
        self.breaks(check.ORPHAN)

    def test_a_stale_read_across_slots(self):
        self.durable[2] = plain(("MGET", "xlast", "ylast"), "dur3", 2.5, [["cat1", None]])
        self.breaks(check.LINEARIZABLE)

    def test_a_read_across_slots_with_its_values_mixed_up(self):
        self.durable[2] = plain(("MGET", "ylast", "zlast"), "dur3", 2.5, [["cat2", None]])
        self.breaks(check.LINEARIZABLE)

    def test_a_pipeline_out_of_order_on_one_slot(self):
        self.durable[:2] = push("a", "dur2", 1.0, [2]), push("a", "dur1", 1.0, [1])
        self.breaks(check.LINEARIZABLE)

    def test_a_command_that_the_gateway_ran_twice(self):
        self.lists["b"].append("dur5")
        self.breaks(check.PREFIX)

    def test_a_refused_plain_command_that_ran(self):
        self.lists["a"].append("dur4")
        self.breaks(check.PLAIN)

    def test_a_plain_write_whose_attempt_failed_and_that_ran(self):
        self.durable[3] = plain(("RPUSH", "a", "dur4"), "dur4", 2.6, Error("INDOUBT this attempt failed"), took=3)
        self.lists["a"].append("dur4")
        self.breaks(check.PLAIN)

    def test_a_plain_command_given_up_on_early(self):
        self.durable[3] = push("a", "dur4", 2.6, Error("TRYAGAIN"))
        self.breaks(check.PLAIN)

    def test_a_plain_command_that_is_halted_or_rolled_back(self):
        for error in ("HALTED", "ROLLBACK worldline=2"):
            self.durable[3] = self.durable[3]._replace(reply=Error(error))
            self.breaks(check.PLAIN)

    def test_a_plain_read_in_doubt(self):
        self.durable[5] = plain(("LLEN", "a"), "dur6", 5, Error("INDOUBT"), took=3)
        self.breaks(check.PLAIN)

    def test_a_connection_closed_though_its_gateway_lives(self):
        self.durable[6] = push("a", "dur7", 7, SILENCE)
        self.breaks(check.PLAIN)

    def test_a_backup_that_lacks_an_earlier_durable_write(self):
        self.backup["a"].pop()
        self.breaks(check.BACKUP)

    def test_a_wait_that_the_fast_port_answers(self) -> None:
        for reply in (0, 1, [1, 0], Error("ROLLBACK worldline=2")):
            self.fast[4] = wait(3.5, reply)
            self.breaks(check.PLAIN)

    def test_a_wait_that_the_durable_port_does_not_confirm(self) -> None:
        self.durable.insert(2, wait(1.1, 1))
        self.assertEqual(self.broken(), set())
        for reply in (0, Error("ERR")):
            self.durable[2] = wait(1.1, reply)
            self.breaks(check.PLAIN)

    def test_a_fast_write_lost_to_a_dead_worker(self):
        self.fast.append(push("a", "fast6", 13, [5]))
        self.breaks(check.LOSSLESS)

    def test_a_stale_fast_read(self):
        self.fast.append(plain(("LLEN", "xa"), "fast6", 13, [1]))
        self.breaks(check.LINEARIZABLE)

    def test_a_connections_tail_lost_to_a_dead_worker(self):
        self.lists["d"] = []
        self.breaks(check.LOSSLESS)

    def test_a_token_told_of_a_loss_to_a_dead_worker(self):
        self.ann += [push("c", "ann2", 11, [1]), ask("INFO", 12, rollback(3, 0, 1)), ask("ACK", 13, "token")]
        self.breaks(check.NEEDLESS)

    def test_a_repeated_do_with_another_reply(self):
        self.ann[2:] = push("c", "ann1", 2.9, [2]), ask("WAIT", 3.5, 1)
        self.lists["c"] = ["ann1"]
        self.breaks(check.ORPHAN)

    def test_a_repeated_do_that_was_called_lost_and_survived(self):
        self.lists["c"] = ["ann1"]
        self.breaks(check.TOLD)

    def test_a_first_attempt_that_was_held_up_may_not_do_that_either(self):
        self.lists["c"], self.ann[1] = ["ann1"], self.ann[1]._replace(verb="STRAY")
        self.breaks(check.TOLD)

    def test_a_tokens_write_told_to_try_again(self):
        self.ann.append(push("c", "ann2", 5, Error("TRYAGAIN")))
        self.breaks(check.PROTOCOL)

    def test_replies_that_changed_places_on_a_shared_connection(self):
        self.ann += [push("c", "ann2", 5, [3]), ask("WAIT", 6, 1)]
        self.lists["c"] = ["ann2"]
        self.breaks(check.ORPHAN)


if __name__ == "__main__":
    unittest.main()
