"""A record of stock libraries that keeps the promises, and doctored ones that `stock.audit` must reject."""

import unittest

from check import Checker
from resp import Error
from stock import Trade, audit


def complaints(port, replies, debits, credits, is_on_one_connection=True):
    trade = Trade("t", port, ("debits", "credits"), replies, is_on_one_connection)
    checker = Checker(dict(sessions={}, lists={}, statuses=[], backups=[], trades=[trade], books=dict(debits=debits, credits=credits)))
    audit(checker)
    return [complaint.split(":")[0] for _, complaint in checker.violations]


class DoctoredTrades(unittest.TestCase):
    def test_a_whole_trade_and_a_prefix_pass(self):
        self.assertEqual(complaints("durable", [1, 1], ["t"], ["t"]) + complaints("session", [1, 1], ["t"], []), [])

    def test_only_a_new_connection_excuses_a_command_that_ran_twice(self):
        self.assertEqual(complaints("durable", [2, 1], ["t", "t"], ["t"], is_on_one_connection=False), [])
        self.assertEqual(complaints("durable", [2, 1], ["t", "t"], ["t"]), ["it ran twice"])

    def test_a_credit_without_its_debit(self):
        self.assertEqual(complaints("session", [1, 1], [], ["t"]), ["its credit outlived its debit"])

    def test_a_durable_answer_that_is_gone(self):
        self.assertEqual(complaints("durable", [1, 1], ["t"], [], is_on_one_connection=False), ["it is not where it was told"])

    def test_a_halted_credit_that_ran(self):
        self.assertEqual(complaints("session", [Error("INDOUBT"), Error("HALTED")], ["t"], ["t"]), ["it was refused, but ran"])
