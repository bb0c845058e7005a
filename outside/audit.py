"""Holds what `apps.py` recorded against the promises of chains, queues, messages, `WATCH`, scripts and streams."""

import math
from collections import Counter, defaultdict

from apps import BLOCK_S, COUNTERS, GOLD, NUMBERED, QUEUES, SWORDS, players
from check import PROGRESS, Operation, Replay
from record import SILENCE
from resp import code

WHOLE = "8 whole or not at all"
QUEUE = "a queue loses and repeats nothing"
MESSAGES = "a message is heard once, in order, after its commit"
WATCH = "WATCH"
SCRIPT = "a script commits or rolls back whole"

SURE, MAYBE, NEVER = "sure", "maybe", "never"


class Fates(Replay):
    """A session's tasks. It is held to the same numbering and errors as any session, and a chain's answer is a commit."""

    def operate(self, exchange):
        super().operate(exchange)
        if exchange.commands[0][0] == "CHAIN" and isinstance(exchange.reply, list):
            self.committed = len(self.live)

    def finish(self):
        fates = dict.fromkeys(self.live + self.unknown, MAYBE) | dict.fromkeys(self.live[: self.committed], SURE)
        for operation in self.operations.values():
            operation.fate = fates.get(operation, NEVER)
        if self.is_token:
            self.require(MAYBE not in fates.values() and not self.told, PROGRESS, "its last operations never committed")


class Audit:
    """The history's `apps` has the tasks' `sessions`, `watches`, `subscriptions`, the `tags`, the final `state`, and `backups`."""

    def __init__(self, checker):
        self.checker, self.history, self.apps = checker, checker.history, checker.history["apps"]
        self.require, self.counts, self.state = checker.require, checker.counts, self.apps["state"]
        self.tasks = defaultdict(list)
        for name, session in self.apps["sessions"].items():
            is_plain = session["kind"] in ("fast", "durable")
            for operation in self.plain_fates(session) if is_plain else Fates(checker, name, session).operations.values():
                self.tasks[operation.commands[0][0]].append(operation)
        # For each channel, the messages that committed, and when each was first sent. They are in order if it is `ordered`.
        self.published, self.ordered, self.possible = defaultdict(dict), set(), set()
        self.check_chains()
        self.check_scripts()
        for key in QUEUES:
            self.check_queue(key)
        self.check_watches()
        self.check_messages()

    def plain_fates(self, session):
        for exchange in session["log"]:
            operation, error = Operation(exchange), code(exchange.reply)
            self.require(error in (None, "TRYAGAIN", "INDOUBT"), PROGRESS, f"a wrong error: {exchange}")
            operation.fate = NEVER if error == "TRYAGAIN" else MAYBE
            if isinstance(exchange.reply, list):
                operation.replies, operation.replied = exchange.reply, exchange.replied
                if session["kind"] == "durable" or exchange.commands[0][0] == "CHAIN":
                    operation.fate = SURE
            yield operation

    def check_chains(self):
        chains = {chain.name: chain for chain in self.tasks["CHAIN"]}
        places = self.check_trades(chains, self.state, "at the end")
        for name, chain in chains.items():
            _, buyer, seller, *_ = chain.commands[0]
            reply, has_run = chain.replies and chain.replies[0], (buyer, name) in places
            if chain.fate == NEVER or code(reply):
                self.require(not has_run, WHOLE, f"{name} was refused or called lost, but ran")
                self.counts["chains refused"] += 1
            elif reply and self.require(has_run, WHOLE, f"{name} was answered, and is gone"):
                is_right = reply[4:6] == [places[buyer, name], places.get((seller, name))] and min(reply[:2]) >= 0
                self.require(is_right, WHOLE, f"{name} got a wrong reply: {reply}")
            if has_run:
                self.counts["chains that ran"] += 1
                self.counts["chains that ran unanswered"] += not reply
                self.published["news:trades"][name] = chain.sent
        for began, state in self.apps["backups"]:
            saved = {name for _, name in self.check_trades(chains, state, "in a backup")}
            owed = {name for name in self.published["news:trades"] if chains[name].replied < began}
            self.require(owed <= saved, WHOLE, f"a backup lacks {sorted(owed - saved)[:3]}")
            self.counts["chains in backups"] += len(saved)

    def check_trades(self, chains, state, where):
        """Each balance must be just what the chains in the players' lists make it. Returns each chain's places in those."""
        everyone, places, gold, swords = sum(players(self.apps["tags"]), []), {}, Counter(), Counter()
        for player in everyone:
            for place, name in enumerate(state[f"{player}trades"], 1):
                self.require(places.setdefault((player, name), place) == place, WHOLE, f"{name} ran twice {where}")
        for name in {name for _, name in places}:
            _, buyer, seller, price, count, _ = chains[name].commands[0]
            self.require((buyer, name) in places and (seller, name) in places, WHOLE, f"{name} ran in part {where}")
            gold.update({buyer: -price, seller: price})
            swords.update({buyer: count, seller: -count})
        for player in everyone:
            has, owed = (int(state[f"{player}purse"]), int(state[f"{player}bag"])), (GOLD + gold[player], SWORDS + swords[player])
            self.require(has == owed and min(has) >= 0, WHOLE, f"{player} has {has} {where}, and its trades make {owed}")
        return places

    def check_scripts(self):
        """A tag's stream has just the scripts that are in its lists, in their order. So does its channel."""
        sent = {}
        for name, session in self.history["sessions"].items():
            for exchange in session["log"] if name.startswith("app") else []:
                if exchange.name and len(exchange.commands) > 1:
                    sent.setdefault(exchange.name, exchange.sent)
        states = [self.state, *(state for _, state in self.apps["backups"])]
        for state, lists in zip(states, [self.history["lists"], *(lists for _, lists in self.history["backups"])], strict=True):
            for tag in self.apps["tags"] + NUMBERED:
                entries, scripts = state[f"{tag}stream-of-scripts"], [name for name in lists[f"{tag}a"] if name in sent]
                self.require([name for _, (_, name) in entries] == scripts, SCRIPT, f"the stream of {tag} differs from its list")
                self.require(entries == self.state[f"{tag}stream-of-scripts"][: len(entries)], SCRIPT, f"a backup changed the ids of {tag}")
                if state is self.state:
                    self.published[f"news:{tag}"] = {name: sent[name] for name in scripts}
                    self.ordered.add(f"news:{tag}")
                    self.counts["scripts that survived"] += len(scripts)

    def check_queue(self, key):
        pushes, takes = ([task for task in self.tasks[verb] if task.commands[0][1] == key] for verb in ("PUSH", "TAKE"))
        pushes, taken, empty = {push.name: push for push in pushes}, {}, []
        for take in takes:
            if take.fate == SURE and take.replies[0] is None:
                self.require(take.replied - take.sent >= 0.99 * BLOCK_S - 0.001, QUEUE, f"{take.name} gave up early")
                empty.append(take)
            elif take.fate == SURE:
                job = last_word(take.replies[0])
                self.require(taken.setdefault(job, take) is take, QUEUE, f"{job} was given to {take.name} and {taken[job].name}")
        done = list(taken) if QUEUES[key] == "BLPOP" else self.state[f"{key}-done"]
        found, doubts = Counter(done + self.state[key]), sum(take.fate == MAYBE for take in takes)
        for job, count in found.items():
            self.require(count == 1, QUEUE, f"{job} is in {key} {count} times")
            self.require(job in pushes and pushes[job].fate != NEVER, QUEUE, f"{job} is in {key}, but its push did not survive")
        self.require(taken.keys() <= set(done), QUEUE, f"the taking of {sorted(taken.keys() - set(done))[:3]} was undone")
        # Only a `BLPOP` whose reply never came can lose a job, and only an unanswered command can take one unseen.
        gone = [job for job, push in pushes.items() if push.fate == SURE and job not in found]
        self.require(len(gone) <= doubts * (QUEUES[key] == "BLPOP"), QUEUE, f"{key} lost {len(gone)} jobs, such as {gone[:3]}")
        self.require(len(done) - len(taken) <= doubts, QUEUE, f"{len(done) - len(taken)} jobs of {key} were taken by nobody")
        self.check_order(key, pushes, taken, empty)
        self.counts.update({"jobs taken": len(taken), "jobs taken unseen": len(gone) + len(done) - len(taken), "waits that timed out": len(empty)})

    def check_order(self, key, pushes, taken, empty):
        """Once a push is answered, no later job leaves before that one, and nobody finds the queue empty until it has left."""
        leaves = {job: take.sent for job, take in taken.items()} | dict.fromkeys(self.state[key], math.inf)
        events = [(pushes[job].replied, True, at, job) for job, at in leaves.items() if job in pushes and pushes[job].fate == SURE]
        events += [(pushes[job].sent, False, take.replied, take.name) for job, take in taken.items() if job in pushes]
        events += [(take.sent, False, take.replied, take.name) for take in empty]
        waiting = (-math.inf, None)
        for _, is_push, at, name in sorted(events):
            if is_push:
                waiting = max(waiting, (at, name))
            else:
                self.require(at >= waiting[0], QUEUE, f"{name} passed over {waiting[1]} in {key}")

    def check_watches(self):
        places = {name: place for key in COUNTERS for place, name in enumerate(self.state[f"{key}-log"], 1)}
        for state in [self.state, *(state for _, state in self.apps["backups"])]:
            for key in COUNTERS:
                self.require(int(state[key] or 0) == len(state[f"{key}-log"]), WATCH, f"{key} missed an increment")
        for watch in self.apps["watches"]:
            reply, place = watch["reply"], places.get(watch["name"])
            self.require(place in (None, watch["value"]), WATCH, f"it ran at {place}, after its key had changed: {watch}")
            if reply is None or code(reply) not in (None, "INDOUBT"):
                self.require(place is None, WATCH, f"it failed, but ran: {watch}")
                self.counts["watches that failed"] += 1
            elif reply != SILENCE and not code(reply):
                self.require(reply == ["OK", watch["value"]], WATCH, f"its key had changed: {watch}")
                self.require(place or watch["port"] != "durable", WATCH, f"it was answered, and is gone: {watch}")
                self.counts["watches that held"] += 1

    def check_messages(self):
        for message in self.tasks["PUBLISH"]:
            _, channel, name = message.commands[0]
            self.ordered.add(channel)
            if message.fate == SURE:
                self.published[channel][name] = message.sent
            elif message.fate == MAYBE:
                self.possible.add((channel, name))
            self.counts["messages rolled back"] += message.fate == NEVER and bool(message.replies)
        for number, spell in enumerate(self.apps["subscriptions"]):
            who, heard = f"subscription {number}", defaultdict(list)
            self.require(len(set(spell["heard"])) == len(spell["heard"]), MESSAGES, f"{who} heard a message twice")
            for channel, name in spell["heard"]:
                if name in self.published.get(channel, ()):
                    heard[channel].append(name)
                else:
                    self.require((channel, name) in self.possible, MESSAGES, f"{who} heard {name} on {channel}, which did not survive")
            for channel in spell["channels"] or list(self.published):
                self.check_channel(who, spell, channel, heard[channel])
            if spell["closed"]:
                is_calm = any(start < spell["opened"] and spell["closed"] < end for start, end in self.history.get("faultless", []))
                self.require(not is_calm, MESSAGES, f"{who} was disconnected with no fault")
            self.counts.update({"messages heard": len(spell["heard"]), "subscribers disconnected": bool(spell["closed"])})

    def check_channel(self, who, spell, channel, heard):
        """A subscriber is owed all that was sent after it subscribed, or if it was disconnected, all before the last that it heard."""
        published, got = self.published[channel], set(heard)
        owed = [] if spell["closed"] else list(published)
        if channel in self.ordered:
            self.require(heard == [name for name in published if name in got], MESSAGES, f"{who} heard {channel} out of order")
            if spell["closed"] and heard:
                owed = list(published)[: list(published).index(heard[-1])]
        missed = [name for name in owed if name not in got and published[name] > spell["subscribed"]]
        self.require(not missed, MESSAGES, f"{who} missed {len(missed)} on {channel}, from {missed[:1]}; closed at {spell['closed']}")


def last_word(reply):
    """A job's name ends the reply of each command that takes one."""
    while isinstance(reply, (list, dict)):
        reply = [*reply.values()][-1] if isinstance(reply, dict) else reply[-1]
    return reply
