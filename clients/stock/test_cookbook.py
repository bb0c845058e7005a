"""Runs the code of docs/cookbook.md, as it stands there."""

import contextlib
import random
import re
import sqlite3
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import redis
from rig import DURABLE, HERE, HOST, Cluster, Proxy, eventually


class Cookbook(unittest.TestCase):
    def open_book(self, *options: str) -> Any:
        self.cluster = Cluster(self, *options, shards=8)
        self.proxy = Proxy(self, self.cluster.port + DURABLE)
        code = "".join(re.findall(r"```python\n(.*?)```", (HERE / "../../docs/cookbook.md").read_text(), re.DOTALL))
        self.assertEqual(code.count('"127.0.0.1", 6384'), 1)
        names: dict[str, Any] = {}
        exec(code.replace('"127.0.0.1", 6384', f'"{HOST}", {self.proxy.port}'), names)  # noqa: S102
        self.enterContext(names["db"])
        return SimpleNamespace(**names)

    def test_an_order_is_not_sent_again_after_a_suspension(self) -> None:
        book = self.open_book()
        book.db.ping()
        self.proxy.cuts_next_reply = True
        # The wall clock leaps once the order has left, and the monotonic one does not.
        book.once.__globals__["time"] = SimpleNamespace(
            monotonic=time.monotonic, sleep=time.sleep, time=lambda: time.time() + 3600 * (b"ONCE" in b"".join(self.proxy.requests))
        )
        with self.assertRaises(TimeoutError):
            book.once("order", ("INCR", "n"))
        self.assertEqual(b"".join(self.proxy.requests).count(b"ONCE"), 1)

    def test_a_purchase_runs_once_through_a_cut_and_a_stall(self) -> None:
        book = self.open_book("--op-timeout-ms", "200", "--lease-ms", "60000", "--max-loss-ms", "60000")
        book.db.set("gold:ann", 100)
        self.proxy.cuts_next_reply = True
        self.assertTrue(book.buy(1, "ann", "sword", 30))
        self.assertFalse(self.proxy.cuts_next_reply)
        self.cluster.pause(self.cluster.pid("worker", 1))
        with ThreadPoolExecutor() as threads:
            bought = threads.submit(book.buy, "stalled", "ann", "sword", 30)
            eventually("a repeat", lambda: b"".join(self.proxy.requests).count(b"order:stalled") > 1 or bought.done())
            self.cluster.resume()
        self.assertEqual([bought.result(), book.buy(1, "ann", "sword", 30), book.buy(3, "ann", "crown", 50)], [True, True, False])
        book.db.incrby("gold:ann", 10)
        self.assertFalse(book.buy(3, "ann", "crown", 50))
        with self.assertRaisesRegex(redis.ResponseError, "^CONFLICT"):
            book.buy(1, "ann", "crown", 30)
        self.assertEqual((book.db.get("gold:ann"), book.db.hgetall("items:ann"), book.db.xlen("ledger")), ("50", {"sword": "2"}, 2))

    def test_one_buyer_who_can_pay_gets_a_unique_item(self) -> None:
        book, buyers, items = self.open_book(), ["poor", "ann", "bob"], [f"relic{number}" for number in range(30)]
        book.db.mset({"gold:ann": 1000, "gold:bob": 1000})
        book.db.hset("items:shop", mapping=dict.fromkeys(items, 1))
        won: dict[str, dict[str, str]] = {buyer: {} for buyer in buyers}
        with ThreadPoolExecutor() as threads:
            for item in items:
                claims = {buyer: threads.submit(book.claim, f"{buyer}-{item}", buyer, "shop", item, 10) for buyer in buyers}
                (winner,) = (buyer for buyer in buyers if claims[buyer].result())
                won[winner][item] = "1"
        self.assertEqual({buyer: book.db.hgetall(f"items:{buyer}") for buyer in buyers}, {**won, "poor": {}})
        purses = [int(book.db.get(f"gold:{player}")) for player in ("ann", "bob", "shop")]
        self.assertEqual(purses, [1000 - 10 * len(won["ann"]), 1000 - 10 * len(won["bob"]), 300])

    def test_readers_that_fail_part_way_copy_each_sale_once(self) -> None:
        book, is_over, failures = self.open_book(), threading.Event(), []

        class Failing(sqlite3.Connection):
            inserts = 0

            def execute(self, statement: str, *values: Any) -> sqlite3.Cursor:
                cursor = super().execute(statement, *values)
                self.inserts += statement.startswith("INSERT")
                if statement.startswith("INSERT") and self.inserts in (2, 7, 20):
                    failures.append(self.inserts)
                    raise InterruptedError
                return cursor

        def read() -> list[Any]:
            with contextlib.closing(sqlite3.connect(f"{self.cluster.dir}/sales.db", timeout=60, factory=Failing)) as sql:
                while True:
                    with contextlib.suppress(InterruptedError):
                        if (is_over.wait(0.01), book.copy_ledger(sql)) == (True, 0):
                            return sorted(int(order) for (order,) in sql.execute("SELECT order_id FROM sales"))

        book.db.set("gold:ann", 1000)
        with ThreadPoolExecutor(10) as threads:
            readers = [threads.submit(read) for _ in range(2)]
            try:
                self.assertTrue(all(threads.map(lambda order: book.buy(order // 2, "ann", "arrow", 1), range(200))))
            finally:
                is_over.set()
        self.assertEqual([reader.result() for reader in readers], [list(range(100))] * 2)
        self.assertEqual((book.db.xlen("ledger"), 20 in failures), (1, True))

    def test_a_season_ends_once_while_scores_come_in(self) -> None:
        book = self.open_book()
        for player, points in ("ann", 3000), ("bob", 2000), ("cy", 1):
            book.add_points("first", player, points)
        with ThreadPoolExecutor(8) as threads:
            jobs = [threads.submit(book.add_points, match, "cy", 1) for match in range(50)]
            jobs += [threads.submit(book.end_season, 1, [50, 20]) for _ in range(2)]
            jobs += [threads.submit(book.add_points, match, "cy", 1) for match in range(100)]
        self.assertEqual({job.result() for job in jobs}, {None})
        book.add_points("last", "cy", 1)
        book.end_season(1, [50, 20])
        self.assertEqual(book.db.zscore("{season}board:1", "cy") + book.db.zscore("{season}board", "cy"), 102)
        self.assertEqual(book.db.mget("gold:ann", "gold:bob", "gold:cy"), ["50", "20", None])
        for season in 2, 3:  # The last has no scores.
            book.end_season(season, [5])
        self.assertEqual(book.db.mget("gold:cy", "{season}number"), ["5", "4"])

    def test_a_split_board_reads_as_one(self) -> None:
        book, scores = self.open_book(), random.Random(1).sample(range(10_000), 400)
        best = {f"p{player}": max(scores[player::200]) for player in range(200)}
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(book.record, [f"p{at % 200}" for at in range(400)], scores))
        ranked = sorted(best.items(), key=lambda entry: -entry[1])
        self.assertEqual(book.top(10), ranked[:10])
        self.assertEqual([book.rank_of(ranked[at][1]) for at in (0, 57, 199)], [1, 58, 200])
        self.assertEqual(len({redis.crc.key_slot(board.encode()) * 8 // 16384 for board in book.BOARDS}), 8)
