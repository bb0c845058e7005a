"""The ledger must fail too. Each test doctors one honest history of a trader and a keeper."""

import unittest

from check import Checker
from ledger import BALANCED, REPLAYED
from record import Exchange
from resp import Error

GOLD, BAG, BOARD, OWNED, LISTED, MAIL = (f"{{x}}:{kind}" for kind in ("gold", "bag", "board", "owned", "listed", "mail"))
PURSE, WALLETS, SALES = "{x}:purse", "{y}:wallets", "{y}:sales"
REFUSED = Error("INSUFFICIENT funds")


class DoctoredGoods(unittest.TestCase):
    def setUp(self):
        self.trades = [
            (("INCRBY", PURSE, 100), 100),
            (("DEBIT", PURSE, 30), 70),
            (("HINCRBY", WALLETS, "bob", 30), 30),
            (("HDEBIT", WALLETS, "bob", 31), REFUSED),
            (("GET", PURSE), "70"),
            (("ZINCRBY", SALES, 30, "bob"), 30.0),
        ]
        self.transactions = [
            (("INCRBY", GOLD, 5), 5),
            (("HSET", BAG, "sword", 2, "shield", 1), 2),
            (("HDEBIT", BAG, "sword", 3), REFUSED),
            (("ZADD", BOARD, 7, "ann", 7, "bob", 1, "cat"), 3),
            (("ZPOPMAX", BOARD), ["bob", "7"]),
            (("ZREVRANGE", BOARD, 0, 2, "WITHSCORES"), [["ann", 7.0], ["cat", 1.0]]),
            (("SADD", OWNED, "hat"), 1),
            (("SMOVE", OWNED, LISTED, "hat"), 1),
            (("LPUSH", MAIL, "old", "new"), 2),
        ]
        self.goods = {PURSE: 70, WALLETS: {"bob": 30}, SALES: {"bob": 30}, GOLD: 5, BAG: {"sword": 2, "shield": 1},
                      BOARD: {"ann": 7, "cat": 1}, LISTED: {"hat"}, MAIL: ["new", "old"]}
        self.backup = {PURSE: 70, GOLD: 5}

    def broken(self):
        names = [f"k{n}" for n in range(len(self.transactions))]
        trader = [Exchange("RETRY", f"t{n}", (command,), n, n + 0.5, [reply]) for n, (command, reply) in enumerate(self.trades)]
        keeper = [Exchange("RETRY", name, (("RPUSH", "{x}a", name), command), n, n + 0.5, [[n + 1, reply]])
                  for n, (name, (command, reply)) in enumerate(zip(names, self.transactions))]
        sessions = {"trader": {"kind": "token", "log": trader}, "keeper": {"kind": "token", "log": keeper}}
        history = dict(sessions=sessions, lists={"{x}a": names}, statuses=[], calm=[], max_loss_s=1,
                       backups=[(1, {"{x}a": names[:1]})], goods=[self.goods, self.backup])
        return {promise for promise, _ in Checker(history).violations}

    def breaks(self, promise):
        self.assertEqual(self.broken(), {promise})

    def test_the_honest_history_passes(self):
        self.assertEqual(self.broken(), set())

    def test_a_credit_that_outlived_its_debit(self):
        del self.trades[4], self.trades[1]
        self.goods[PURSE] = 100
        self.breaks(BALANCED)

    def test_a_debit_that_ran_twice(self):
        self.trades[1], self.trades[4], self.goods[PURSE] = (("DEBIT", PURSE, 30), 40), (("GET", PURSE), "40"), 40
        self.breaks(BALANCED)

    def test_a_debit_on_top_of_a_credit_that_was_lost(self):
        self.trades[1], self.trades[4] = (("DEBIT", PURSE, 30), 95), (("GET", PURSE), "95")
        self.breaks(BALANCED)

    def test_a_debit_that_went_below_zero(self):
        self.trades[3:4] = [(("HDEBIT", WALLETS, "bob", 31), -1), (("HINCRBY", WALLETS, "bob", 31), 30)]
        self.breaks(BALANCED)

    def test_a_surviving_read_of_a_lost_balance(self):
        self.trades[4] = (("GET", PURSE), "75")
        self.breaks(BALANCED)

    def test_a_score_that_was_not_undone(self):
        self.goods[SALES]["cat"] = 4
        self.breaks(BALANCED)

    def test_a_backup_with_a_credit_but_not_its_debit(self):
        self.backup |= {PURSE: 100, WALLETS: {"bob": 30}}
        self.breaks(BALANCED)

    def test_a_backup_that_lacks_a_purse(self):
        del self.backup[PURSE]
        self.breaks(BALANCED)

    def test_a_field_that_was_not_undone(self):
        self.goods[BAG]["axe"] = 1
        self.breaks(REPLAYED)

    def test_a_popped_member_that_came_back(self):
        self.goods[BOARD]["bob"] = 7
        self.breaks(REPLAYED)

    def test_an_item_in_two_places(self):
        self.goods[OWNED] = {"hat"}
        self.breaks(REPLAYED)

    def test_a_key_that_is_gone(self):
        del self.goods[MAIL]
        self.breaks(REPLAYED)

    def test_a_debit_refused_though_the_balance_was_enough(self):
        self.transactions[2] = (("HDEBIT", BAG, "sword", 2), REFUSED)
        self.goods[BAG]["sword"] = 0
        self.breaks(REPLAYED)

    def test_a_leaderboard_out_of_order(self):
        self.transactions[5] = (self.transactions[5][0], ["cat", "1", "ann", "7"])
        self.breaks(REPLAYED)

    def test_a_backup_with_a_hash_from_after_its_cut(self):
        self.backup[BAG] = self.goods[BAG]
        self.breaks(REPLAYED)


if __name__ == "__main__":
    unittest.main()
