"""Clients that keep what a game keeps: gold, bags, leaderboards, owned items and mail. They judge nothing.

A *keeper* sends transactions that begin by pushing a name, so the list gives each its place and the checker can replay them.
A *trader* sends plain commands: a debit on one shard, a credit on another, and a score.
"""

import re

from ledger import is_debit, plain
from record import ConnectionSessions, TokenSession
from resp import code

# Ballast makes the first two of these shards take snapshots.
KEPT_TAGS = 4
MINT, DEAREST = 1000, 400
READERS = {"GET": ["gold", "purse"], "HGETALL": ["bag", "stash", "wallets"], "SMEMBERS": ["owned", "listed"],
           "ZRANGE 0 -1 WITHSCORES": ["board", "sales"], "LRANGE 0 -1": ["mail"]}


class Keeper:
    def operation(self):
        self.count += 1
        name, tag = f"{self.name}.{self.count}", self.random.choice(self.load.tags[:KEPT_TAGS])
        return name, (("RPUSH", f"{tag}a", name), *(self.command(tag) for _ in range(self.random.choice([1, 1, 3]))))

    def command(self, tag):
        """Most commands meet on a few items. A few bring hundreds, so that collections outgrow any compact form."""
        dice = self.random
        gold, bag, stash, board, mail = (f"{tag}:{kind}" for kind in ("gold", "bag", "stash", "board", "mail"))
        here, there = dice.sample([f"{tag}:owned", f"{tag}:listed"], 2)
        item, amount = f"item{dice.randrange(dice.choice([6, 6, 3000]))}", dice.randint(1, 50)
        many = [f"item{n}" for n in dice.sample(range(3000), 150)] if dice.random() < 0.05 else [item]
        choices = {
            ("INCRBY", gold, amount): 5, ("DEBIT", gold, amount): 6,
            ("HINCRBY", bag, item, amount): 5, ("HDEBIT", bag, item, amount): 6, ("HGET", bag, item): 2, ("HLEN", bag): 1,
            ("HSET", bag, *(word for field in many for word in (field, amount))): 3, ("HDEL", bag, *many): 2,
            ("COPY", bag, stash, "REPLACE"): 0.3, ("RENAME", stash, bag): 0.2,
            ("ZADD", board, *(word for n, member in enumerate(many) for word in (amount + n % 7, member))): 3,
            ("ZINCRBY", board, amount, item): 5, ("ZREM", board, *many): 2, ("ZPOPMAX", board): 1,
            ("ZREVRANK", board, item): 2, ("ZREVRANGE", board, 0, 2, "WITHSCORES"): 2, ("ZREMRANGEBYRANK", board, 0, amount): 0.1,
            ("SADD", here, *many): 3, ("SREM", here, *many): 2, ("SMOVE", here, there, item): 3, ("SCARD", here): 1,
            ("LPUSH", mail, *many): 3, ("RPOP", mail): 2, ("LREM", mail, 1, item): 1, ("LTRIM", mail, 0, 10 * amount): 0.2,
            ("DEL", dice.choice([gold, bag, board, here, mail])): 0.1,
        }
        return dice.choices(list(choices), choices.values())[0]


class TokenKeeper(Keeper, TokenSession):
    pass


class ConnectionKeepers(Keeper, ConnectionSessions):
    pass


class Trader(TokenSession):
    """Knows only what it was told: if `kept` ends on a debit, the credit is still owed."""

    def __init__(self, load, name):
        super().__init__(load, name)
        self.answered, self.tags = [], load.tags

    def owes(self):
        return not self.answered or is_debit(*self.answered[-1])

    def operation(self):
        self.count += 1
        tag, player = self.random.choice(self.tags), f"player{self.random.randrange(2)}"
        purse, wallet = (f"{tag}:purse",), (f"{tag}:wallets", player)
        if self.owes():
            amount = self.answered[-1][0][-1] if self.answered else MINT
            choices = [("INCRBY", *purse, amount), ("HINCRBY", *wallet, amount)]
        else:
            amount = self.random.randint(1, DEAREST)
            choices = [("DEBIT", *purse, amount), ("HDEBIT", *wallet, amount)] * 3
            choices += [("GET", *purse), ("HGET", *wallet), ("ZINCRBY", f"{tag}:sales", amount, player)]
        return f"{self.name}.{self.count}", (self.random.choice(choices),)

    def attempt(self, verb, name, commands):
        reply = super().attempt(verb, name, commands)
        if isinstance(reply, list):
            self.answered.append((commands[0], reply[0]))
        return reply

    def acknowledge(self, rollback):
        super().acknowledge(rollback)
        del self.answered[int(re.search(r"kept=(\d+)", rollback.text)[1]) :]


def sessions(load):
    kinds = [(Trader, "trader", 16), (TokenKeeper, "keeper", 8), (ConnectionKeepers, "keepers", 6)]
    return [kind(load, f"{name}{n}-") for kind, name, count in kinds for n in range(count)]


def read_goods(cluster, tags):
    """Every key that keepers and traders may have written, in the form that `ledger.Model` holds it."""
    connection, goods = cluster.connect(), {}
    for reader, kinds in READERS.items():
        verb, *rest = reader.split()
        for key in (f"{tag}:{kind}" for tag in tags for kind in kinds):
            reply = connection.call(verb, key, *rest)
            assert not code(reply), f"{key} was answered {reply}"
            words = plain(reply)
            if verb == "ZRANGE":
                members = list(zip(words[1::2], words[::2]))
                assert members == sorted(members), f"{key} is out of order"
            if reply:
                shape = {"GET": lambda words: words[0], "SMEMBERS": set, "LRANGE": list}
                goods[key] = shape.get(verb, lambda words: dict(zip(words[::2], words[1::2])))(words)
    return goods
