"""What is written down. Nearly every write pushes a name that is used once, so the lists say which survived and in what order."""

import enum
import math
from dataclasses import dataclass, field
from typing import Any

# A database and a key. Every database uses the same keys, so a write that strays into another is seen.
Place = tuple[int, str]

# What each account has at first. It is little, so that many debits fail.
OPENING = 20
WELL = 10**9


class Fate(enum.Enum):
    FINAL = "its client was told that it is committed"
    NEVER = "its client was told that it did not run, or was lost"
    OPEN = "its client was promised nothing"


@dataclass
class Call:
    client: str
    kind: str
    name: str
    pushes: tuple[Place, ...] = ()
    # What else the rule for its kind needs to know.
    detail: Any = None
    sent: float = 0
    replied: float = math.inf
    reply: Any = None
    # The length of each list after its push, by the reply.
    ranks: tuple[int, ...] = ()
    # For a `CHAIN ONCE`, what each attempt got, unless it was told to send again.
    outcomes: list[Any] = field(default_factory=list)
    fate: Fate = Fate.OPEN
    final_at: float = math.inf
    # An error that the contract does not allow here.
    surprise: str | None = None


@dataclass
class Subscription:
    """One connection's. It hears the names that are pushed onto `log`, as messages or as keys that expire."""

    log: Place
    is_of_expiry: bool
    since: float
    heard: list[str] = field(default_factory=list)
    is_connected: bool = True


@dataclass
class Loss:
    """Answered operations that a token was told it lost: when the first was answered, and their shards where those are known."""

    client: str
    replied: float
    shards: set[int]


@dataclass
class Outage:
    """Machines that went while the cluster was healthy, and nothing else was wrong."""

    fault: str
    ended: float
    shards: set[int]
    rollbacks: int
    # For each shard, how long a durable write took while the machines were away.
    commits_s: list[float]


@dataclass
class State:
    """What the cluster holds once the clients have stopped. A stream is among the lists too."""

    lists: dict[Place, list[str]] = field(default_factory=dict)
    values: dict[Place, dict[str, str]] = field(default_factory=dict)
    # By stream: each name's id, and the consumer that each id was delivered to.
    ids: dict[Place, dict[str, str]] = field(default_factory=dict)
    owners: dict[Place, dict[str, str]] = field(default_factory=dict)


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    has_mirrors: bool = False
