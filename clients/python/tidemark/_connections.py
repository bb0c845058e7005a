"""The blocking client's I/O: one thread writes to and reads from many servers at once.

redis-py only sets a connection up. That blocks, so a short-lived thread does it, and another asks
a slow server whether it is alive. The caller waits for all its sockets together, and so one silent
server adds nothing to the wait for another.
"""

import _thread
import math
import os
import selectors
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Generic, TypeVar

import redis

from . import _forks
from ._gateways import (
    ASIDE_TIMEOUT_S,
    NEEDS_CLUSTER,
    SUSPECT_AFTER_S,
    Gateways,
    NoAnswer,
    NotSent,
    Request,
    Server,
    aside,
    failure,
    refuse_if_late,
)
from ._refusals import is_out_of_touch
from ._replies import Replies

T = TypeVar("T")

# Each server may keep this many idle connections, and all of them together this many more.
IDLE_EACH, IDLE_SHARED = 2, 192
# A PING that is too late still leaves a connection, so that the next has no handshake to wait for.
PING_LIMIT_S = 5.0
# How often a caller looks whether its connection has been set up, or its PING answered.
CONNECT_POLL_S, PING_POLL_S = 0.001, 0.02
MAX_WAIT_S = 3600.0
CHUNK_BYTES = 64 << 10
NOT_READY = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# Unlike the default, these take no descriptor.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Background(Generic[T]):
    def __init__(self, work: Callable[[], T]):
        self.began_s = time.monotonic()
        self.outcome: T | Exception | None = None
        # `threading` takes locks, which a signal's handler could leave held.
        _thread.start_new_thread(self._run, (work,))

    def _run(self, work: Callable[[], T]) -> None:
        try:
            self.outcome = work()
        except Exception as error:  # noqa: BLE001 (its caller raises it)
            self.outcome = error


class Connection:
    def __init__(self, gateways: Gateways, server: Server, timeout_s: float):
        self._inner = gateways.new_connection(server, **gateways.shorter_timeouts(server, timeout_s))
        for tries_left in reversed(range(_forks.MAX_SET_UPS)):
            forks = _forks.count()
            self._inner.connect()
            self.socket = self._inner._sock
            _forks.keep_from_children(self, self.socket)
            if forks == _forks.count() or not tries_left:
                break
            self.close()
        self.socket.setblocking(False)
        self.replies = Replies()

    def is_quiet(self) -> bool:
        """One that its server has closed would put a command in doubt for nothing."""
        try:
            self.socket.recv(1)
        except OSError as error:
            return isinstance(error, NOT_READY)
        return False

    def close(self) -> None:
        self._inner.disconnect()  # In a child, this leaves the parent's end open.


class Connections:
    """Threads may share these, and a forked child gets its own."""

    def __init__(self, gateways: Gateways):
        self.gateways = gateways
        # By process, server and `is_aside`. A connection is here only while it is owed no reply: a call
        # takes it out, and puts it back only after reading. A call that ends early drops it.
        self._idle: dict[tuple[int, Server, bool], list[Connection]] = {}
        self._pings: dict[tuple[int, Server], Background[Any]] = {}
        self._checks: dict[tuple[int, Server], Background[bool]] = {}

    def exchange(self, groups: list[list[Request]]) -> list["Exchange"]:
        """Sends each request once, and gives the ended exchanges. Each group has one server and one connection."""
        exchanges = going = [Exchange(self, requests) for requests in groups]
        try:
            while going := [it for it in going if it.advance()]:
                _await_any(going)
        except BaseException:
            for it in going:
                if not it.first.is_aside:
                    self._suspect(it.first.server)
            raise
        finally:
            for it in exchanges:
                if it.connection:  # It has failed, or the call was interrupted.
                    it.connection.close()
        return exchanges

    def take(self, request: Request) -> Connection | None:
        idle = self._idle.get((os.getpid(), request.server, request.is_aside), [])
        try:
            while not (connection := idle.pop()).is_quiet():
                connection.close()
        except IndexError:
            return None
        return connection

    def put_back(self, request: Request, connection: Connection) -> None:
        idle = self._idle.setdefault((os.getpid(), request.server, request.is_aside), [])
        idle.append(connection)
        # A server that pauses gathers every thread, and each makes a connection to it.
        pools = list(self._idle.values()) if len(idle) > IDLE_EACH else []
        if sum(map(len, pools)) > IDLE_EACH * len(pools) + IDLE_SHARED:
            with suppress(IndexError):
                max(pools, key=len).pop(0).close()

    def ping(self, server: Server) -> Background[Any]:
        """All who wait for a server share one."""
        ping = self._pings.get((os.getpid(), server))
        if ping is None or ping.outcome is not None or time.monotonic() >= ping.began_s + ASIDE_TIMEOUT_S:
            request = aside(server)._replace(timeout_s=PING_LIMIT_S)
            ping = self._pings[os.getpid(), server] = Background(lambda: self.exchange([[request]])[0].results[0])
        return ping

    def _suspect(self, server: Server) -> None:
        """Leaves a server that is silent, or cut off from its cluster. Callers that are all interrupted first would never learn that."""

        def check() -> bool:
            time.sleep(SUSPECT_AFTER_S)
            if not self.gateways.is_closed and is_out_of_touch(self.exchange([[aside(server, NEEDS_CLUSTER)]])[0].results[0]):
                self.gateways.leave(server)
            return True

        latest = self._checks.get((os.getpid(), server))
        if latest is None or latest.outcome is not None:
            self._checks[os.getpid(), server] = Background(check)

    def close(self) -> None:
        idle, self._idle = self._idle, {}
        for connections in list(idle.values()):
            for connection in connections:
                connection.close()


class Exchange:
    """Some requests to one server, from finding them a connection to their last reply."""

    def __init__(self, connections: Connections, requests: list[Request]):
        first, gateways = requests[0], connections.gateways
        self._requests = requests
        self._connections, self.first, self._count = connections, first, len(requests)
        timeout_s = max(it.timeout_s for it in requests)
        self._silence_limit_s = (gateways.timeout_s(first.server) or math.inf) + first.blocks_s
        # When bytes last moved, and when the server last showed in any way that it is alive.
        self._moved_s = self._alive_s = time.monotonic()
        self._deadline_s = self._moved_s + timeout_s
        self._ping: Background[Any] | None = None
        self.unsent = memoryview(b"".join(it.packed for it in requests))
        self.results: list[Any] = []
        self.ended_s = math.inf
        self.may_read = False
        # How soon it must be advanced again, even if its socket is not ready.
        self.wait_s = 0.0
        self.connection = connections.take(first)
        if self.connection is None:
            self._connecting = Background(lambda: Connection(gateways, first.server, timeout_s))

    def advance(self) -> bool:
        """Does what needs no waiting. Returns whether replies are still owed."""
        try:
            if self.connection or self._take_new_connection():
                self._transfer()
            if self.connection and len(self.results) == self._count:
                connection, self.connection = self.connection, None
                self._connections.put_back(self.first, connection)
                self.ended_s = time.monotonic()
                return False
            self.wait_s = min(self._check_time(), self._watch(), MAX_WAIT_S if self.connection else CONNECT_POLL_S)
        except redis.RedisError as error:
            self.results += [failure(NoAnswer if self.connection else NotSent, error)] * (self._count - len(self.results))
            self.ended_s = time.monotonic()
            return False
        return True

    def _take_new_connection(self) -> bool:
        outcome = self._connecting.outcome
        if isinstance(outcome, Exception):
            raise outcome
        refuse_if_late(self._requests)
        self.connection = outcome
        return outcome is not None

    def _transfer(self) -> None:
        assert self.connection
        socket = self.connection.socket
        if self.may_read and (received := self._try(socket.recv, CHUNK_BYTES)) is not None:
            for reply in self.connection.replies.read(received):
                if len(self.results) == self._count:
                    raise redis.ConnectionError(f"the server said, unasked: {reply}")
                self.results.append(reply)
        self.may_read = False
        if self.unsent and len(self.results) == self._count:
            raise redis.ConnectionError("the server answered before it had the whole request")
        if self.unsent:
            self.unsent = self.unsent[self._try(socket.send, self.unsent[:CHUNK_BYTES]) or 0 :]

    def _try(self, call: Callable[[Any], T], argument: Any) -> T | None:
        try:
            result = call(argument)
        except NOT_READY:
            return None
        except OSError as error:
            raise redis.ConnectionError(str(error)) from error
        self._moved_s = self._alive_s = time.monotonic()
        self._ping = None
        return result

    def _check_time(self) -> float:
        left_s = min(self._deadline_s, self._moved_s + self._silence_limit_s) - time.monotonic()
        if left_s <= 0:
            raise redis.TimeoutError("no reply in time")
        return left_s

    def _watch(self) -> float:
        """Raises if the server is silent, and its caller can turn to another. Returns when to look again."""
        now_s = time.monotonic()
        if not self.first.has_fallback:
            return math.inf
        if now_s < self._alive_s + SUSPECT_AFTER_S:
            return self._alive_s + SUSPECT_AFTER_S - now_s
        self._ping = self._ping or self._connections.ping(self.first.server)
        pong = self._ping.outcome
        if isinstance(pong, (NotSent, NoAnswer)) or (pong is None and now_s >= self._ping.began_s + ASIDE_TIMEOUT_S):
            raise redis.TimeoutError(f"the server is silent: {pong or 'it has not answered a PING'}")
        if pong is not None:
            self._ping, self._alive_s = None, now_s
        return PING_POLL_S


def _await_any(exchanges: list[Exchange]) -> None:
    selector = Selector()
    for it in exchanges:
        if it.connection:
            selector.register(it.connection.socket, selectors.EVENT_READ | (selectors.EVENT_WRITE if it.unsent else 0), it)
    for key, _ in selector.select(min(it.wait_s for it in exchanges)):
        key.data.may_read = True
    selector.close()
