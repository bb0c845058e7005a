"""Which worker has a command's key, so that the command can skip the gateway.

A route is only ever a shortcut. A worker that lacks the slot runs nothing, and a command with no
route goes to a gateway. No call waits for a worker that cannot be reached: a connection is first
tried in the background.
"""

import errno
import math
import socket
import time
from binascii import crc_hqx
from collections.abc import Callable
from functools import lru_cache
from typing import Any

from ._errors import Command

SLOTS = 16384
LIST_SLOTS = b"*2\r\n$8\r\nTIDEMARK\r\n$5\r\nSLOTS\r\n"
FIRST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 60.0

# Where a command's first key is, unless that is right after its name.
_KEY_AT = {
    **dict.fromkeys(b"BITOP LMPOP MEMORY MSETEX OBJECT SINTERCARD XGROUP XINFO".split(), 2),
    **dict.fromkeys(b"ZDIFF ZINTER ZINTERCARD ZMPOP ZUNION".split(), 2),
    **dict.fromkeys(b"EVAL EVAL_RO EVALSHA EVALSHA_RO FCALL FCALL_RO TRANSACTION".split(), 3),
}
# Where a blocking command's timeout is, in seconds. A stream's is an option, in milliseconds.
_TIMEOUT_AT = {**dict.fromkeys(b"BLMOVE BLPOP BRPOP BRPOPLPUSH BZPOPMAX BZPOPMIN".split(), -1), b"BLMPOP": 1, b"BZMPOP": 1}
_STREAM_READS = (b"XREAD", b"XREADGROUP")
# These wait, so a shortcut gains nothing, and they would hold up the commands behind them.
_WAITING = frozenset([*_TIMEOUT_AT, *_STREAM_READS, b"CHAIN"])


def blocking_time_s(command: Command) -> float:
    """How long the command may wait for its keys."""
    name = _word(command[0])
    if name in _TIMEOUT_AT:
        return _timeout_at(command, _TIMEOUT_AT[name])
    time_s, at = 0.0, 1
    while name in _STREAM_READS and at < len(command) and (option := _word(command[at])) != b"STREAMS":
        time_s = _timeout_at(command, at + 1) / 1000 if option == b"BLOCK" else time_s
        at += 3 if option == b"GROUP" else 1
    return time_s


def _word(argument: Any) -> bytes:
    return (argument if isinstance(argument, bytes) else str(argument).encode()).upper()


def _timeout_at(command: Command, at: int) -> float:
    try:
        return max(0.0, float(command[at]) or math.inf)
    except (IndexError, ValueError, OverflowError):
        return 0.0  # The gateway will say what is wrong.


def _key_at(name: bytes) -> int | None:
    return None if name in _WAITING else _KEY_AT.get(name, 1)


def keys_of(command: Command) -> list[Any]:
    """A key for each shard that the command goes to."""
    name = _word(command[0])
    if name != b"CHAIN":
        return list(command[_KEY_AT.get(name, 1) :][:1])
    is_order = len(command) > 4 and _word(command[1]) == b"ONCE"
    keys, at = ([command[2]], 4) if is_order else ([], 1)
    while at + 2 < len(command) and (count := _word(command[at])).isdigit():
        keys.append(command[at + 2])
        at += 1 + int(count)
    return keys


def slot_of(key: bytes) -> int:
    """As in Redis Cluster, only the text inside the first `{…}` counts, if there is any."""
    start = key.find(b"{") + 1
    if start and (end := key.find(b"}", start)) > start:
        key = key[start:end]
    return crc_hqx(key, 0) % SLOTS


class Backoff:
    """When something may next be tried. Each try doubles the pause."""

    def __init__(self) -> None:
        self.due_s, self.pause_s = 0.0, FIRST_PAUSE_S

    def is_due(self) -> bool:
        return time.monotonic() >= self.due_s

    def put_off(self) -> None:
        self.due_s = time.monotonic() + self.pause_s
        self.pause_s = min(2 * self.pause_s, LONGEST_PAUSE_S)


class Worker:
    """A worker's cluster port. It takes the password and TLS of the `gateway` that named it."""

    def __init__(self, host: str, port: int, gateway: int) -> None:
        self.host, self.port, self.gateway = host, port, gateway
        self.is_reachable = False
        self._backoff = Backoff()
        # A connection under way. A thread takes it out while it looks at it.
        self._probes: list[socket.socket] = []

    def probe(self) -> bool:
        """Starts or follows an attempt to connect, without waiting. Returns whether it worked."""
        if not self._backoff.is_due():
            return False
        try:
            try:
                probe = self._probes.pop()
            except IndexError:
                probe = socket.socket(socket.AF_INET6 if ":" in self.host else socket.AF_INET)
                probe.setblocking(False)
            code = probe.connect_ex((self.host, self.port))
        except OSError:
            self.note_failure()
            return False
        if code in (errno.EINPROGRESS, errno.EALREADY, errno.EWOULDBLOCK):
            self._probes.append(probe)
            return False
        probe.close()
        self.is_reachable = code in (0, errno.EISCONN)
        if not self.is_reachable:
            self._backoff.put_off()
        return self.is_reachable

    def note_answer(self) -> None:
        self._backoff.pause_s = FIRST_PAUSE_S

    def note_failure(self) -> None:
        """Many calls may fail together, and count as one."""
        self.is_reachable = False
        if self._backoff.is_due():
            self._backoff.put_off()

    def close(self) -> None:
        probes, self._probes = self._probes, []
        for probe in probes:
            probe.close()


class Routes:
    def __init__(self, encode: Callable[[Any], bytes]) -> None:
        self._encode = encode
        self._key_at = lru_cache(1024)(lambda name: _key_at(bytes(encode(name)).upper()))
        self._workers: dict[tuple[str, int], Worker] = {}
        self._owners: list[Worker | None] = [None] * SLOTS
        self._listing = Backoff()
        self._listings = 0

    def slot_for(self, command: Command) -> int | None:
        """None if the command is better sent to a gateway."""
        at = self._key_at(command[0]) if isinstance(command[0], (str, bytes)) else None
        return slot_of(self._encode(command[at])) if at and at < len(command) else None

    def worker_at(self, slot: int) -> Worker | None:
        worker = self._owners[slot]
        return worker if worker is not None and (worker.is_reachable or worker.probe()) else None

    def claim_listing(self, gateway_count: int) -> int | None:
        """The gateway that the caller should ask for the slots, if it is time that somebody did."""
        if not self._listing.is_due():
            return None
        self._listing.put_off()
        self._listings += 1
        return (self._listings - 1) % gateway_count

    def learn(self, listing: list[Any], gateway: int) -> None:
        """Takes in a reply in the form of `CLUSTER SLOTS`."""
        owners: list[Worker | None] = [None] * SLOTS
        for first, last, (host, port, *_), *_ in listing:
            address = host.decode(), port
            worker = self._workers.setdefault(address, Worker(*address, gateway))
            owners[first : last + 1] = [worker] * (last + 1 - first)
        if owners != self._owners:
            self._listing.pause_s = FIRST_PAUSE_S
        self._owners = owners

    def forget(self, slot: int) -> None:
        """Its worker has said that the slot has moved."""
        self._owners[slot] = None

    def close(self) -> None:
        for worker in list(self._workers.values()):
            worker.close()
