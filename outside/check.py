"""Holds a record against the contract's promises.

Each session is replayed by the contract's rules, which gives every operation a fate: it must have survived, must not
have, or may have. The final lists then have to agree with those fates and with every surviving reply.
"""

import math
import re
from collections import Counter, defaultdict

from ledger import Ledger, is_debit, is_goods
from record import SILENCE
from resp import code

COMMITTED = "1 committed is for ever"
PREFIX = "2 exact prefix"
ORPHAN = "3 no orphan"
TOLD = "4 told exactly"
BOUNDED = "5 one second at most"
LINEARIZABLE = "6 linearizable keys"
FINAL = "7 an answer is final"
LOSSLESS = "nothing is lost to a dead worker or a clean stop"
PLAIN = "the fast and durable ports"
PROGRESS = "progress"
NEEDLESS = "no rollback without a fault"
PROTOCOL = "session protocol"
BACKUP = "a backup is one committed cut"
EXPIRY = "a key lives until its deadline, and no longer"
SPARED = "no worker is given up on for its relay's fault"

# Deadlines are whole milliseconds, and a server may read a clock that ticks every few.
TICK_S = 0.005

ROLLBACK = re.compile(r"ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+) .*SESSION ACK \1\b.*")


class Operation:
    def __init__(self, exchange):
        self.name, self.commands, self.sent = exchange.name, exchange.commands, exchange.sent
        self.replied, self.replies, self.ranks = math.inf, None, {}
        self.keys_written = [command[1] for command in self.commands if command[0] == "RPUSH"]


class Checker:
    """`history` has `sessions`, `lists`, `statuses`, `max_loss_s`, `calm` (the spans of time with no fault), and
    `backups`: when each began, and the lists that were restored from it. If locks were taken, `epoch` is the Unix time
    at which the record's clock read zero. If relays were harmed, `blames` has for each fault the workers that it
    touched, and the reasons that were logged for its rollbacks. If goods were kept, `ledger.Ledger` checks `goods`.
    Nothing that was sent after `lossless_from` and answered may be lost. Plain commands need `op_timeout_s`, and may
    go unanswered only on a connection that was open during one of the `outages`, if those are given. `OOM` is an
    answer only with `has_memory_limit`."""

    def __init__(self, history):
        self.history, self.violations, self.counts = history, [], Counter()
        self.widest_loss_s = 0
        self.places, self.ledger = {}, Ledger(self)
        self.by_key, self.locks = defaultdict(list), defaultdict(list)
        for key, names in history["lists"].items():
            for place, name in enumerate(names, 1):
                self.require(self.places.setdefault((key, name), place) == place, PREFIX, f"{name} was applied twice")
        self.unexplained = set(self.places)
        self.overwritten = self.order_transactions()
        for _, lists in history["backups"]:
            for key, names in lists.items():
                self.require(names == history["lists"][key][: len(names)], BACKUP, f"its {key} is not a prefix")
        for name, session in history["sessions"].items():
            if session["kind"] not in ("fast", "durable"):
                Replay(self, name, session)
            elif any(exchange.sent < self.history.get("upgraded_at", -math.inf) for exchange in session["log"][:1]):
                EarlierPlainReplay(self, name, session)
            else:
                PlainReplay(self, name, session)
        self.require(not self.unexplained, PREFIX, f"nobody wrote {list(self.unexplained)[:3]}")
        for key, steps in self.by_key.items():
            self.check_real_time(key, steps)
        for attempts in self.locks.values():
            self.check_lock(attempts)
        self.check_statuses()
        self.check_blames()
        if "goods" in history:
            self.ledger.check(history)

    def require(self, holds, promise, complaint):
        if not holds:
            self.violations.append((promise, complaint))
        return holds

    def report(self):
        print(", ".join(f"{name}: {count}" for name, count in sorted(self.counts.items())))
        print(f"widest loss: {self.widest_loss_s * 1000:.0f} ms, violations: {len(self.violations)}")
        for promise, complaint in self.violations[:20]:
            print(f"  {promise}: {complaint}")

    def order_transactions(self):
        """A transaction is a name in both lists of a tag. Maps each to the one before it."""
        before = {}
        for key, names in self.history["lists"].items():
            if key.endswith("a"):
                both = [name for name in names if (f"{key[:-1]}b", name) in self.places]
                before.update(zip(both, [None, *both]))
        return before

    def is_present(self, operation):
        found = [(key, operation.name) in self.places for key in operation.keys_written]
        self.require(all(found) or not any(found), PREFIX, f"half of transaction {operation.name} survived")
        self.unexplained.difference_update((key, operation.name) for key in operation.keys_written)
        return any(found)

    def rank(self, operation, command, reply):
        """Where a surviving command stands in its key's order: write n at 2n, and reads of it at 2n + 1."""
        verb, key = command[:2]
        if verb == "RPUSH":
            place = self.places.get((key, operation.name))
            if place is not None and operation.replies is not None:
                promise = ORPHAN if isinstance(reply, int) and reply > place else LINEARIZABLE
                self.require(reply == place, promise, f"{operation.name} was told place {reply} of {key}, has {place}")
            return place and 2 * place
        if operation.replies is None or is_goods(key):
            return None
        if verb == "MGET":
            for key, name in zip(command[1:], reply, strict=True):
                if self.require(name is None or name in self.overwritten, ORPHAN, f"{operation.name} saw {name}, now lost"):
                    self.note_swap(operation, key, name, 1)
            return None
        if verb == "DEBIT":
            self.require(code(reply) == "INSUFFICIENT", LINEARIZABLE, f"{operation.name} debited nothing: {reply}")
            return None
        if verb == "SET":
            place = self.places.get((operation.keys_written[0], operation.name), 0)
            self.locks[key].append((place, operation, command[-1] / 1000 - self.history["epoch"], reply))
            return None
        if verb == "GETSET":
            before = self.overwritten.get(operation.name)
            promise = LINEARIZABLE if reply is None or reply in self.overwritten else ORPHAN
            self.require(reply == before, promise, f"{operation.name} overwrote {reply}, but follows {before}")
            self.note_swap(operation, key, operation.name, 0)
            return None
        seen = reply if verb == "LLEN" else 0 if reply is None else self.places.get((key, reply), math.inf)
        if self.require(seen <= len(self.history["lists"][key]), ORPHAN, f"{operation.name} saw {reply}, now lost"):
            return 2 * seen + 1

    def note_swap(self, operation, key, name, is_read):
        """The string that transactions swap takes its order from their tag's first list."""
        place = self.places.get((key.removesuffix("last") + "a", name), 0)
        self.require(place or name is None or not is_read, LINEARIZABLE, f"{operation.name} found {name} in {key}")
        self.by_key[key].append((2 * place + is_read, operation.sent, operation.replied, operation.name))

    def check_survivors(self, operations):
        latest = {}
        for operation in operations:
            ranks = []
            for command, reply in zip(operation.commands, operation.replies or [None] * len(operation.commands)):
                ranks.append(rank := self.rank(operation, command, reply))
                if rank:
                    key = command[1]
                    self.require(rank >= latest.get(key, 0), LINEARIZABLE, f"{operation.name} ran out of its turn")
                    latest[key] = operation.ranks[key] = rank
                    self.by_key[key].append((rank, operation.sent, operation.replied, operation.name))
            if len(ranks) > 1 and ranks[0] and ranks[1]:
                self.require(ranks[0] + 1 == ranks[1], LINEARIZABLE, f"transaction {operation.name} was not atomic")

    def check_real_time(self, key, steps):
        """The order is known, so it is linearizable unless a step was answered before an earlier one was sent."""
        last_sent, last_name = -math.inf, None
        for _, sent, replied, name in sorted(steps):
            self.require(replied >= last_sent, LINEARIZABLE, f"{key}: {name} ended before {last_name} began")
            if sent > last_sent:
                last_sent, last_name = sent, name

    def check_lock(self, attempts):
        """Each surviving attempt names the last surviving holder before its deadline, or takes the lock after it."""
        holder, expires = None, -math.inf
        for _, operation, deadline, found in sorted(attempts, key=lambda attempt: attempt[0]):
            if found is None:
                self.require(operation.replied > expires - TICK_S, EXPIRY, f"{operation.name} took {holder}'s lock early")
                self.counts["locks that expired"] += holder is not None
                holder, expires = operation.name, deadline
            elif self.require(found == holder, EXPIRY, f"{operation.name} found {found}'s lock, not {holder}'s"):
                self.require(operation.sent < expires + TICK_S, EXPIRY, f"{operation.name} found {holder}'s lock late")

    def check_blames(self):
        for harmed, rollbacks in self.history.get("blames", []):
            for why in rollbacks:
                blamed = set(re.findall(r"worker \d+ of node \d+", why))
                self.require(blamed and blamed <= harmed, SPARED, f"{why}, but the fault was in {sorted(harmed) or 'links'}")
                self.counts["rollbacks for relays"] += 1

    def check_statuses(self):
        highest = {}
        for status in self.history["statuses"]:
            for shard, committed in status.items():
                self.require(committed >= highest.get(shard, 0), TOLD, f"shard {shard}'s `committed` went down")
                highest[shard] = committed


class Replay:
    """One session. `live` are its answered operations 1..issued."""

    def __init__(self, checker, name, session):
        self.checker, self.name, self.is_token = checker, name, session["kind"] == "token"
        self.operations, self.live, self.unknown = {}, [], []
        self.committed, self.told, self.refused, self.worldline = 0, None, False, 0
        self.owed_to_backup, self.halted_by = Counter(), None
        for self.exchange in session["log"]:
            self.step(self.exchange)
            for began, _ in checker.history["backups"]:
                if self.exchange.replied < began:
                    self.owed_to_backup[began] = self.committed
        self.finish()

    def require(self, holds, promise, complaint):
        return holds or self.checker.require(False, promise, f"{self.name}: {complaint}")

    def expect(self, holds, promise, complaint):
        return holds or self.require(False, promise, f"{complaint}: {self.exchange}")

    def step(self, exchange):
        verb, reply, error = exchange.verb, exchange.reply, code(exchange.reply)
        if verb in ("REPEAT", "STRAY"):
            self.checker.counts["DO repeated"] += 1
            return
        self.checker.counts[f"{verb} {error or ('silence' if reply == SILENCE else 'answered')}"] += 1
        if self.is_token and verb == "DO" and error == "TRYAGAIN":
            self.expect(all(command[0] != "RPUSH" for command in exchange.commands), PROTOCOL, "a write was told to try again")
        allowed = {"RETRY": ["INDOUBT"], "DO": ["INDOUBT", "TRYAGAIN"]}.get(verb, ["TRYAGAIN"])
        if verb == "DO" and not self.is_token and self.checker.history.get("has_memory_limit"):
            allowed.append("OOM")
        if self.halted_by and verb in ("DO", "WAIT"):
            self.expect(error or reply == SILENCE, PREFIX, "a halted session was served")
            # Only what was sent before the first INDOUBT came can have run together with it.
            is_together = verb == "DO" and code(self.halted_by.reply) == "INDOUBT" and exchange.sent < self.halted_by.replied
            allowed = ["HALTED", "INDOUBT"] if is_together else ["HALTED"]
        elif verb == "DO" and error in ("TRYAGAIN", "INDOUBT", "OOM") and not self.is_token:
            self.halted_by = exchange
        self.expect(error in (None, *allowed) or error == "ROLLBACK" and verb != "ACK", PROTOCOL, "a wrong error")
        if error == "ROLLBACK":
            self.hear_rollback(reply.text)
        if verb in ("DO", "RETRY"):
            self.operate(exchange)
        elif verb == "RESET":
            self.expect(reply == "OK", PROTOCOL, "a wrong reply")
        elif error or reply == SILENCE:
            pass
        elif verb == "ACK":
            self.expect(reply.isprintable() if self.is_token else reply == "OK", PROTOCOL, "a wrong reply")
            self.told = None
        elif verb in ("INFO", "WAIT"):
            self.expect(not self.told, TOLD, "answered before its acknowledgement")
            committed = reply["committed"] if verb == "INFO" else reply
            issued = reply["issued"] if verb == "INFO" else len(self.live)
            self.expect(committed <= issued == len(self.live), PROTOCOL, f"{len(self.live)} were answered")
            self.expect(committed >= self.committed, TOLD, f"the commit point was already {self.committed}")
            self.committed = max(self.committed, committed)
            if verb == "WAIT" and committed < issued:
                # Clocks run at about the same rate, and the gateway's may count whole milliseconds.
                waited_ms = 1000 * (exchange.replied - exchange.sent)
                self.expect(waited_ms >= 0.99 * exchange.commands[0][2] - 1, PROTOCOL, "its time was not up")

    def operate(self, exchange):
        operation = self.operations.setdefault(exchange.name, Operation(exchange))
        self.unknown = [other for other in self.unknown if other is not operation]
        if isinstance(exchange.reply, list):
            self.expect(not self.told, TOLD, "served before its acknowledgement")
            (reply,) = exchange.reply
            if code(reply) == "OOM":
                self.run_out_of_memory(operation)
            operation.replies = reply if len(operation.commands) > 1 else [reply]
            operation.replied = exchange.replied
            self.live.append(operation)
            if exchange.verb == "RETRY":
                self.committed = len(self.live)
        elif exchange.reply == SILENCE or code(exchange.reply) == "INDOUBT":
            if not self.told and not self.refused:
                self.unknown.append(operation)
        elif not self.is_token and code(exchange.reply) != "ROLLBACK":
            self.refused = True

    def run_out_of_memory(self, operation):
        """A token's `OOM` takes a number, and does nothing else."""
        self.expect(self.checker.history.get("has_memory_limit") and operation.keys_written, PROTOCOL, "a wrong error")
        self.expect(not self.checker.is_present(operation), PROTOCOL, "it got OOM, but ran")
        self.checker.counts["tokens out of memory"] += 1
        operation.commands, operation.keys_written = (), []

    def hear_rollback(self, text):
        if not self.expect(match := ROLLBACK.fullmatch(text), PROTOCOL, "a malformed rollback"):
            return
        if self.told:
            self.expect(text == self.told, TOLD, f"it was told {self.told}")
            return
        worldline, kept, issued = map(int, match.groups())
        self.expect(worldline > self.worldline, TOLD, f"it has acknowledged world-line {self.worldline}")
        self.worldline = worldline
        self.expect(kept < issued == len(self.live), TOLD, f"{len(self.live)} were answered")
        self.expect(kept >= self.committed, COMMITTED, f"{self.committed} were committed")
        lost = self.live[kept:]
        self.check_loss(lost)
        for start, end in self.checker.history["calm"] if lost else []:
            self.expect(not start < lost[0].sent < self.exchange.replied < end, NEEDLESS, "nothing had failed")
        for last in self.live[:kept][-1:]:
            self.checker.counts["debits that outlived their credits"] += any(map(is_debit, last.commands[:1], last.replies))
        self.checker.counts.update({"sessions rolled back": 1, "operations lost": len(lost)})
        self.live, self.unknown, self.committed, self.told = self.live[:kept], [], kept, text

    def check_loss(self, lost):
        if lost:
            span = lost[-1].sent - lost[0].replied
            self.checker.widest_loss_s = max(self.checker.widest_loss_s, span)
            self.require(span <= self.checker.history["max_loss_s"], BOUNDED, f"lost {span:.3f} s from {lost[0].name}")

    def finish(self):
        issued = self.live + self.unknown
        present = {operation for operation in self.operations.values() if self.checker.is_present(operation)}
        for operation in present.difference(issued):
            promise = TOLD if operation.replies else PROTOCOL
            self.require(False, promise, f"{operation.name} was called lost or not executed, but survived")
        last_write = max((n for n, operation in enumerate(issued, 1) if operation in present), default=0)
        lossless_from = self.checker.history.get("lossless_from", math.inf)
        safe = max((n for n, operation in enumerate(self.live, 1) if operation.sent > lossless_from), default=0)
        kept = max(last_write, self.committed, safe)
        missing = [n for n, operation in enumerate(issued) if operation.keys_written and operation not in present]
        if missing:
            first = missing[0]
            self.require(first >= self.committed, COMMITTED, f"{issued[first].name} was committed, and is gone")
            self.require(first >= last_write, PREFIX, f"{issued[first].name} is gone, but a later write survived")
            self.require(first >= safe, LOSSLESS, f"{issued[first].name} was answered, and is gone")
            self.check_loss(self.live[first:])
        if self.is_token:
            self.require(self.committed == len(issued) and not self.told, PROGRESS, "its last operations never committed")
        self.checker.counts["operations survived"] += kept
        self.checker.check_survivors(issued[:kept])
        self.checker.ledger.note(issued[:kept])
        for began, lists in self.checker.history["backups"]:
            self.check_backup(issued[:kept], self.owed_to_backup[began], lists)

    def check_backup(self, survivors, committed, lists):
        """Up to its last write in the backup, or its last commit before it, a session wrote and saw nothing outside."""
        inside = lambda operation, key: operation.ranks.get(key, math.inf) <= 2 * len(lists[key]) + 1
        saved = [n for n, operation in enumerate(survivors, 1) if any(inside(operation, key) for key in operation.keys_written)]
        for operation in survivors[: max([committed, *saved])]:
            if not self.require(all(inside(operation, key) for key in operation.ranks), BACKUP, f"it lacks {operation.name}"):
                return


class PlainReplay(Replay):
    """One connection to the fast or the durable port. It has no prefix, so each command has a fate of its own."""

    def __init__(self, checker, name, session):
        self.checker, self.name, self.port, self.opened = checker, name, session["kind"], session["opened"]
        self.survivors = []
        for self.exchange in session["log"]:
            self.step(self.exchange)
        checker.counts["operations survived"] += len(self.survivors)
        checker.check_survivors(self.survivors)
        for began, lists in checker.history["backups"]:
            for operation in self.survivors:
                self.check_backup([operation], self.port == "durable" and operation.replied < began, lists)

    def step(self, exchange):
        reply, error = exchange.reply, code(exchange.reply)
        self.checker.counts[f"{self.port} {exchange.verb} {error or ('silence' if reply == SILENCE else 'answered')}"] += 1
        if reply == SILENCE and "outages" in self.checker.history:
            is_excused = any(start < exchange.replied and self.opened < end for start, end in self.checker.history["outages"])
            self.expect(is_excused, PLAIN, "closed or stuck, though its gateway was not harmed")
        if exchange.verb == "DO":
            self.operate(exchange)
        elif reply != SILENCE:
            self.wait(exchange)

    def operate(self, exchange):
        operation, error = Operation(exchange), code(exchange.reply)
        is_present = self.checker.is_present(operation)
        if error == "OOM":
            self.expect(self.checker.history.get("has_memory_limit") and operation.keys_written, PLAIN, "a wrong error")
            self.expect(not is_present, PLAIN, "it got OOM, but ran")
        elif error:
            is_read = all(command[0] in ("LINDEX", "LLEN", "MGET") for command in exchange.commands)
            self.expect(error == "TRYAGAIN" or error == "INDOUBT" and not is_read, PLAIN, "a wrong error")
            self.expect(exchange.replied - exchange.sent >= 0.99 * self.checker.history["op_timeout_s"], PLAIN, "it gave up early")
            may_have_run = error == "INDOUBT" and "this attempt failed" not in exchange.reply.text
            self.expect(may_have_run or not is_present, PLAIN, "it was refused, but ran")
        if error or exchange.reply == SILENCE:
            if is_present:
                # It keeps no order with the rest of its pipeline.
                self.checker.check_survivors([operation])
            return
        (reply,) = exchange.reply
        operation.replies, operation.replied = reply if len(operation.commands) > 1 else [reply], exchange.replied
        is_lossless = exchange.sent > self.checker.history.get("lossless_from", math.inf)
        if operation.keys_written and not is_present:
            self.expect(self.port == "fast", FINAL, "it is gone")
            self.expect(not is_lossless, LOSSLESS, "it is gone")
            self.checker.counts["fast writes lost"] += 1
        # Nothing says whether a read on the fast port survived, unless there was no rollback after it.
        elif is_present or is_lossless or self.port == "durable":
            self.survivors.append(operation)

    def wait(self, exchange):
        if self.port == "fast":
            self.expect(code(exchange.reply) == "ERR", PLAIN, "the fast port did not refuse a wait")
        else:
            self.expect(exchange.reply in (1, [1, 0], [1, 1]) or code(exchange.reply) == "TRYAGAIN", PLAIN, "a wrong reply")


class EarlierPlainReplay(PlainReplay):
    """A connection to 0.3.0, before an upgrade. A wait on its fast port spoke for the connection's answered writes."""

    def __init__(self, checker, name, session):
        # Answered writes that no wait has yet spoken for, and whether any is gone since a wait last said that all was well.
        self.unconfirmed, self.has_lost = [], False
        super().__init__(checker, name, session)

    def operate(self, exchange):
        super().operate(exchange)
        operation = Operation(exchange)
        if operation.keys_written and not code(exchange.reply) and exchange.reply != SILENCE:
            self.unconfirmed.append(operation)
            self.has_lost |= not self.checker.is_present(operation)

    def wait(self, exchange):
        (command,), reply, error = exchange.commands, exchange.reply, code(exchange.reply)
        if error == "ROLLBACK":
            self.expect(self.has_lost and re.match(r"ROLLBACK worldline=\d+", reply.text), PLAIN, "none of its writes was lost")
            self.unconfirmed = []
        elif error:
            self.expect(error == "TRYAGAIN", PLAIN, "a wrong error")
        elif reply in (0, [0, 0]):
            self.expect(1000 * (exchange.replied - exchange.sent) >= 0.99 * command[-1] - 1, PLAIN, "its time was not up")
        elif self.expect(reply in (1, [1, 0], [1, 1]), PLAIN, "a wrong reply"):
            for operation in self.unconfirmed:
                self.expect(self.checker.is_present(operation), COMMITTED, f"{operation.name} was waited for, and is gone")
            self.unconfirmed, self.has_lost = [], False
