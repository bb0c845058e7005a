"""Holds a history against the promises. Each rule yields the number of a promise that was broken, and how."""

import dataclasses
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import OPENING, WELL, Call, Fate, History, Place, State

Violations = Iterator[tuple[str, str]]

# The promise that a call of each kind breaks if it is lost, repeated, torn or wrongly answered.
PROMISES = {
    "push": "P85",
    "pipelined": "P85",
    "chain": "P73",
    "pouring chain": "P73",
    "script": "P76",
    "watch": "P78",
    "job": "P79",
    "pop": "P79",
    "move": "P79",
    "entry": "P80",
    "delivery": "P80",
    "message": "P81",
    "timer": "P83",
    "ordered": "P84",
    "trespass": "P86",
    "trespassing chain": "P86",
}


class Judge:
    def __init__(self, history: History, state: State) -> None:
        self.history, self.state = history, state
        self.by_name = {call.name: call for call in history.calls}
        self.ranks: dict[str, dict[Place, list[int]]] = defaultdict(lambda: defaultdict(list))
        for place, names in state.lists.items():
            for rank, name in enumerate(names, 1):
                self.ranks[name][place].append(rank)

    def violations(self) -> list[tuple[str, str]]:
        rules = [self.errors, self.pushes, self.strays, self.balances, self.credits, self.scripts, self.watches, self.queues]
        rules += [self.repeats, self.streams, self.messages, self.pipelines, self.prefixes, self.rights, self.mirrors, self.zones]
        return [violation for rule in rules for violation in rule()]

    def calls(self, kind: str, fate: Fate | None = None) -> list[Call]:
        return [call for call in self.history.calls if call.kind == kind and fate in (None, call.fate)]

    def survives(self, call: Call) -> bool:
        return call.name in self.ranks

    def errors(self) -> Violations:
        for call in self.history.calls:
            if call.surprise:
                promise = "P77" if "NOSCRIPT" in call.surprise or "Function not found" in call.surprise else PROMISES.get(call.kind, "P25")
                yield promise, f"{call.kind} {call.name} got {call.surprise}"

    def pushes(self) -> Violations:
        for call in (call for call in self.history.calls if call.pushes):
            found = [self.ranks.get(call.name, {}).get(place, []) for place in call.pushes]
            counts, promise = {len(ranks) for ranks in found}, PROMISES[call.kind]
            if counts not in ({0}, {1}):
                yield promise, f"{call.name} is at {found} of {call.pushes}, and not once in each"
            elif counts == {0 if call.fate is Fate.FINAL else 1} and call.fate is not Fate.OPEN:
                yield promise, f"{call.name} is at {found} of {call.pushes}, but {call.fate.value}"
            elif call.fate is Fate.FINAL and call.ranks and [[rank] for rank in call.ranks] != found:
                yield promise, f"{call.name} is at {found} of {call.pushes}, but its final reply said {call.ranks}"

    def strays(self) -> Violations:
        for name, places in self.ranks.items():
            call = self.by_name.get(name)
            if call and call.kind == "job":
                allowed = {call.detail, (call.detail[0], f"{call.detail[1].split('}')[0]}}}done")}
            else:
                allowed = set(call.pushes if call else ())
            if strays := places.keys() - allowed:
                yield "P84", f"{name} is in {strays}, where nobody sent it"

    def balances(self) -> Violations:
        change: Counter[tuple[Place, str]] = Counter()
        for call in filter(self.survives, self.calls("chain")):
            buyer, seller, gold, swords = call.detail
            for tag, sign in ((buyer, 1), (seller, -1)):
                account = (call.pushes[0][0], f"{tag}account")
                change.update({(account, "gold"): -sign * gold, (account, "swords"): sign * swords})
        for account, goods in self.state.values.items():
            for good, amount in goods.items() if account[1].endswith("account") else ():
                if not 0 <= int(amount) == OPENING + change[account, good]:
                    yield "P74", f"{account} has {amount} {good}, and the chains that survive leave {OPENING + change[account, good]}"

    def repeats(self) -> Violations:
        for call in self.calls("chain"):
            if any(outcome != call.outcomes[0] for outcome in call.outcomes):
                yield "P74", f"{call.name} had the outcomes {call.outcomes}"

    def credits(self) -> Violations:
        for debits in self.calls("gauge", Fate.FINAL):
            if debits.detail.fate is Fate.FINAL and int(debits.detail.reply or 0) > WELL - int(debits.reply):
                yield "P75", f"{debits.name} saw {WELL - int(debits.reply)} debits after {debits.detail.reply} credits"

    def scripts(self) -> Violations:
        for call in self.calls("script"):
            drawn = self.state.values.get(call.detail, {}).get(call.name)
            if (drawn is not None) != self.survives(call) or (call.fate is Fate.FINAL and drawn != call.reply[2]):
                yield "P76", f"{call.name} stored {drawn}, and replied {call.reply}"

    def watches(self) -> Violations:
        for call in filter(self.survives, self.calls("watch")):
            for rank in self.ranks[call.name].get(call.pushes[0], []):
                if (before := self.state.lists[call.pushes[0]][rank - 2] if rank > 1 else None) != call.detail:
                    yield "P78", f"{call.name} follows {before}, but it had read {call.detail} under WATCH"

    def queues(self) -> Violations:
        popped = Counter(call.reply[1] for call in self.calls("pop", Fate.FINAL) if call.reply)
        # Each pop of unknown fate may have taken one job with it.
        allowance = Counter(call.detail for call in self.calls("pop", Fate.OPEN) if call.reply or call.replied == math.inf)
        for call in self.calls("job"):
            copies = popped[call.name] + sum(map(len, self.ranks.get(call.name, {}).values()))
            if copies > (call.fate is not Fate.NEVER):
                yield "P79", f"{call.name} was popped or is held {copies} times, and {call.fate.value}"
            elif not copies and call.fate is Fate.FINAL:
                allowance[call.detail] -= 1
                if allowance[call.detail] < 0:
                    yield "P79", f"{call.name} is gone from {call.detail}, with more jobs than pops of unknown fate could take"
        for call in self.calls("move", Fate.FINAL):
            if call.reply and call.detail not in self.ranks.get(call.reply, {}):
                yield "P79", f"{call.name} moved {call.reply}, which is not in {call.detail}"
        for name, times in Counter(call.reply for call in self.calls("move", Fate.FINAL) if call.reply).items():
            if times > 1:
                yield "P79", f"{name} was moved {times} times"

    def streams(self) -> Violations:
        for call in self.calls("entry", Fate.FINAL):
            if (entry := self.state.ids[call.pushes[0]].get(call.name)) != call.reply:
                yield "P80", f"{call.name} was given the id {call.reply}, and has {entry}"
        told: set[tuple[Place, str]] = set()
        for call in self.calls("delivery", Fate.FINAL):
            for entry, (_, name) in call.reply[0][1] if call.reply else ():
                owner = self.state.owners[call.detail].get(entry)
                if (call.detail, entry) in told or owner != call.client or self.state.ids[call.detail].get(name) != entry:
                    yield "P80", f"{call.name} was given {name} as {entry}, which is pending for {owner} or was given before"
                told.add((call.detail, entry))
        unsure = {(call.detail, call.client) for call in self.calls("delivery", Fate.OPEN)}
        for stream, owners in self.state.owners.items():
            for entry, owner in owners.items():
                if (stream, entry) not in told and (stream, owner) not in unsure:
                    yield "P80", f"{entry} of {stream} is pending for {owner}, who was never given it"

    def messages(self) -> Violations:
        for subscription in self.history.subscriptions:
            log, heard = self.state.lists[subscription.log], list(subscription.heard)
            is_later = [name in self.by_name and self.by_name[name].sent > subscription.since for name in log]
            who = f"a subscriber to {subscription.log} since {subscription.since:.3f}"
            if unfounded := set(heard).difference(log):
                yield "P83" if subscription.is_of_expiry else "P81", f"{who} heard {sorted(unfounded)[:3]}, which did not survive"
            elif subscription.is_of_expiry:
                missed = {name for name, is_owed in zip(log, is_later, strict=True) if is_owed}.difference(heard)
                if len(set(heard)) < len(heard) or (missed and subscription.is_connected):
                    yield "P83", f"{who} heard {len(heard) - len(set(heard))} twice, and missed {sorted(missed)[:3]}"
            else:
                owed = log[is_later.index(True) :] if any(is_later) else []
                all_heard, all_owed = set(heard), set(owed)
                paid = [name for name in heard if name in all_owed]
                if heard != [name for name in log if name in all_heard]:
                    yield "P82", f"{who} heard messages twice or out of order"
                elif paid != (owed if subscription.is_connected else owed[: len(paid)]):
                    yield "P82", f"{who} missed {next(name for name in owed if name not in all_heard)} and stayed connected"

    def pipelines(self) -> Violations:
        """A command in doubt may run late."""
        for call in filter(self.survives, self.calls("pipelined")):
            if (earlier := call.detail) and earlier.reply and self.survives(earlier):
                first, second = (self.ranks[it.name][call.pushes[0]] for it in (earlier, call))
                if first > second:
                    yield "P85", f"{call.name} overtook {earlier.name} on one slot"

    def prefixes(self) -> Violations:
        first_lost: dict[str, str] = {}
        for call in self.calls("ordered"):
            if not self.survives(call):
                first_lost.setdefault(call.detail, call.name)
            elif call.detail in first_lost:
                yield "P84", f"{call.name} survives without {first_lost[call.detail]}, which its session sent before it"

    def rights(self) -> Violations:
        for call in self.calls("trespass") + self.calls("trespassing chain"):
            if call.reply is not None or self.survives(call):
                yield "P86", f"{call.name} wrote where its user may only read"

    def mirrors(self) -> Violations:
        for loss in self.history.losses if self.history.has_mirrors else ():
            outage = next((outage for outage in self.history.outages if outage.ended > loss.replied), None)
            if not outage or len(loss.shards) > 1 or not loss.shards <= outage.shards:
                yield "P88", f"{loss.client} lost operations on shards {loss.shards} at {loss.replied:.3f}, in {outage}"

        # Cutting the power takes a while, so those writes may have begun after the recovery.
        for outage in (outage for outage in self.history.outages if self.history.has_mirrors and not outage.fault.startswith("power")):
            resumed_s = min((outage.commits_s[shard] for shard in outage.shards), default=math.inf)
            if waited := [shard for shard, took_s in enumerate(outage.commits_s) if shard not in outage.shards and took_s > resumed_s]:
                yield "P89", f"shards {waited} committed nothing until the lost ones served again, in {outage}"

    def zones(self) -> Violations:
        for outage in self.history.outages:
            if math.inf in outage.commits_s or outage.rollbacks > 1:
                yield "P87" if "zone" in outage.fault else "P62", f"{outage}"


def as_of(history: History, began: float) -> History:
    """What a backup that began then must hold: all that was known to be committed, and nothing that never was."""
    def weakened(call: Call) -> Call:
        detail = weakened(call.detail) if isinstance(call.detail, Call) else call.detail
        is_later = call.fate is Fate.FINAL and call.final_at > began
        return dataclasses.replace(call, detail=detail, fate=Fate.OPEN if is_later else call.fate)

    return History([weakened(call) for call in history.calls])
