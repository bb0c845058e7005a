"""Holds the surviving operations of `goods.py`'s clients against their replies, and against what is there at the end.

Keepers' transactions have a known order, so they are replayed on a model of the commands. Traders' commands have none, but each
reply gives a balance before and after, and those must join up into one chain from zero to the final balance.
"""

import math
import re
from collections import Counter, defaultdict

from resp import code

REPLAYED = "every type holds just what its surviving operations made"
BALANCED = "no gold is made or lost"
TRADED = ("purse", "wallets", "sales")


def is_goods(key):
    return "}:" in key


def is_debit(command, reply):
    return command[0] in ("DEBIT", "HDEBIT") and not code(reply)


def plain(reply):
    """A reply as a flat list, alike in RESP2 and RESP3. Numbers are numbers, and an error is its code."""
    if isinstance(reply, (list, tuple)):
        return [word for part in reply for word in plain(part)]
    if isinstance(reply, str) and re.fullmatch(r"-?\d+", reply):
        return [int(reply)]
    return [code(reply) or reply]


class Model:
    """The commands as docs/commands.md and Redis describe them, for whole numbers. Each method takes a command's arguments."""

    def __init__(self):
        self.keys = {}

    def run(self, verb, *arguments):
        reply = getattr(self, verb.lower().replace("del", "delete"))(*arguments)
        self.keys = {key: value for key, value in self.keys.items() if value or value == 0}
        return reply

    def at(self, key, kind=dict):
        return self.keys.setdefault(key, kind())

    def ranked(self, key):
        return sorted(self.at(key).items(), key=lambda entry: entry[::-1])

    @staticmethod
    def add(table, name, amount):
        if table.get(name, 0) + amount < 0:
            return "INSUFFICIENT"
        table[name] = table.get(name, 0) + amount
        return table[name]

    def incrby(self, key, amount):
        return self.add(self.keys, key, amount)

    def debit(self, key, amount):
        return self.add(self.keys, key, -amount)

    def hincrby(self, key, field, amount):
        return self.add(self.at(key), field, amount)

    def hdebit(self, key, field, amount):
        return self.add(self.at(key), field, -amount)

    def hget(self, key, field):
        return self.at(key).get(field)

    def hlen(self, key):
        return len(self.at(key))

    def hset(self, key, *pairs):
        before = self.hlen(key)
        self.at(key).update(zip(pairs[::2], pairs[1::2]))
        return self.hlen(key) - before

    def hdelete(self, key, *fields):
        return sum(self.at(key).pop(field, None) is not None for field in fields)

    zrem, scard = hdelete, hlen

    def zadd(self, key, *pairs):
        return self.hset(key, *reversed(pairs))

    def zincrby(self, key, amount, member):
        return self.hincrby(key, member, amount)

    def zpopmax(self, key):
        return [(member, self.at(key).pop(member)) for member, _ in self.ranked(key)[-1:]]

    def zrevrank(self, key, member):
        return next((rank for rank, (other, _) in enumerate(reversed(self.ranked(key))) if other == member), None)

    def zrevrange(self, key, start, stop, _withscores):
        return self.ranked(key)[::-1][start : stop + 1]

    def zremrangebyrank(self, key, start, stop):
        return self.zrem(key, *(member for member, _ in self.ranked(key)[start : stop + 1]))

    def sadd(self, key, *members):
        new = set(members) - self.at(key, set)
        self.keys[key] |= new
        return len(new)

    def srem(self, key, *members):
        old = set(members) & self.at(key, set)
        self.keys[key] -= old
        return len(old)

    def smove(self, source, destination, member):
        if moved := self.srem(source, member):
            self.sadd(destination, member)
        return moved

    def lpush(self, key, *elements):
        self.at(key, list)[:0] = reversed(elements)
        return len(self.keys[key])

    def rpop(self, key):
        return self.keys[key].pop() if key in self.keys else None

    def lrem(self, key, _one, element):
        if found := element in self.at(key, list):
            self.keys[key].remove(element)
        return int(found)

    def ltrim(self, key, start, stop):
        self.keys[key] = self.at(key, list)[start : stop + 1]
        return "OK"

    def copy(self, source, destination, _replace):
        if found := source in self.keys:
            self.keys[destination] = self.keys[source].copy()
        return int(found)

    def rename(self, source, destination):
        if source not in self.keys:
            return "ERR"
        self.keys[destination] = self.keys.pop(source)
        return "OK"

    def delete(self, key):
        return int(self.keys.pop(key, None) is not None)


def balances(goods):
    """Each of the traders' numbers, by its key and its field or member."""
    traded = {key: value for key, value in goods.items() if key.endswith(TRADED)}
    return {(key, name): number for key, value in traded.items()
            for name, number in (value.items() if isinstance(value, dict) else [(None, value)])}


def gold_in(goods):
    return sum(number for (key, _), number in balances(goods).items() if not key.endswith("sales"))


class Ledger:
    """`history["goods"]` has what was read at the end, and then what each backup gave."""

    def __init__(self, checker):
        self.checker, self.require = checker, checker.require
        self.transactions, self.steps, self.seen = defaultdict(list), defaultdict(list), defaultdict(set)
        self.minted, self.dearest_debits = 0, 0

    def note(self, operations):
        """One session's surviving operations."""
        trades = []
        for operation in operations:
            if operation.keys_written and is_goods(operation.commands[-1][1]):
                (key,) = operation.keys_written
                self.transactions[key].append((self.checker.places.get((key, operation.name), math.inf), operation))
            elif operation.commands and is_goods(operation.commands[0][1]) and operation.replies:
                trades.append((operation.commands[0], plain(operation.replies)[0]))
        for command, reply in trades:
            self.note_trade(command, reply)
        # A trader begins by minting its gold, and then only moves it.
        self.minted += trades[0][0][-1] if trades else 0
        self.dearest_debits += max((command[-1] for command, _ in trades if command[0].endswith("DEBIT")), default=0)

    def note_trade(self, command, reply):
        verb, key, *rest = command
        name = next((word for word in rest if isinstance(word, str)), None)
        amount = next((word for word in rest if isinstance(word, int)), None)
        if amount is None:
            self.seen[key, name].add(reply or 0)
        elif verb.endswith("DEBIT") and reply == "INSUFFICIENT":
            self.checker.counts["debits refused"] += 1
        elif self.require(isinstance(reply, (int, float)) and reply >= 0, BALANCED, f"{command} was answered {reply}"):
            self.steps[key, name].append((reply + amount if verb.endswith("DEBIT") else reply - amount, reply))
            self.checker.counts["debits survived"] += verb.endswith("DEBIT")

    def check(self, history):
        goods, *restored = history["goods"]
        self.check_chains(balances(goods))
        self.require(gold_in(goods) == self.minted, BALANCED, f"{self.minted} were minted, and {gold_in(goods)} are there")
        self.check_replay(history["lists"], goods, "the end")
        for (_, lists), saved in zip(history["backups"], restored):
            self.check_replay(lists, saved, "a backup")
            # Each trader may be between a debit and its credit.
            self.require(0 <= self.minted - gold_in(saved) <= self.dearest_debits, BALANCED, f"a backup has {gold_in(saved)}")
        self.checker.counts["transactions replayed"] += sum(map(len, self.transactions.values()))

    def check_chains(self, final):
        for account in {*final, *self.steps, *self.seen}:
            left = Counter([final.get(account, 0), *(before for before, _ in self.steps[account])])
            reached = Counter([0, *(after for _, after in self.steps[account])])
            self.require(left == reached, BALANCED, f"{account}: no surviving write led to {list(left - reached)[:3]}")
            self.require(self.seen[account] <= set(reached), BALANCED, f"{account}: a read saw a balance that is lost")

    def check_replay(self, lists, goods, when):
        made = {}
        for key, transactions in self.transactions.items():
            model = Model()
            for place, operation in sorted(transactions, key=lambda transaction: transaction[0]):
                if place > len(lists[key]):
                    break
                replies = [plain(model.run(*command)) for command in operation.commands[1:]]
                told = replies if operation.replies is None else list(map(plain, operation.replies[1:]))
                if not self.require(told == replies, REPLAYED, f"{operation.name} was told {told}, not {replies}"):
                    break
            made |= model.keys
        for key in {*made, *goods}:
            self.require(key.endswith(TRADED) or made.get(key) == goods.get(key), REPLAYED, f"{key} is wrong in {when}")
