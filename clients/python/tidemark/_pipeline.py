"""Many sessions' requests on a few asyncio connections.

A connection's own tasks do all of its writing and reading. A caller only queues a request and
awaits a future, so cancelling it can neither leave half a request nor shift the replies.

Times are not the loop's, since uvloop's clock stands still while a task computes.
"""

import asyncio
import math
import os
import socket
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any

import redis

from . import _forks
from ._gateways import NEEDS_CLUSTER, PING, SUSPECT_AFTER_S, Gateways, NoAnswer, NotSent, Request, Server, aside, failure, refuse_if_late
from ._refusals import is_out_of_touch
from ._replies import Replies
from ._routes import keys_of, slot_of

# Replies come in order, so new requests avoid a connection whose oldest has waited this long.
STALLED_AFTER_S = 0.05
# To each gateway, for quick requests and again for those that may wait.
MAX_CONNECTIONS = 16
# Workers are many, and are sent no command that waits.
MAX_WORKER_CONNECTIONS = 4
# To one server at once. Each blocking command may need a connection, and thousands of handshakes
# together would stop the event loop for longer than a PING may take.
MAX_CONNECTING = 64
CHUNK_BYTES = 64 << 10
# What a server has said of the shards that are down is used for this long.
OUTLOOK_LASTS_S = 2.0


class Pipeline:
    """One connection. Once it fails it is never used again.

    It times out by silence, since a large value may take any time on a slow link. With a way to
    `ping` its server, it fails as soon as that is silent too. It calls `on_late` while a reply is.
    """

    def __init__(
        self, gateways: Gateways, server: Server, connecting: asyncio.Semaphore, ping: Callable[[], asyncio.Future[Any]] | None, on_late: Callable[[], None] | None
    ):
        self._pid = os.getpid()
        self._loop = asyncio.get_running_loop()
        self._timeout_s = gateways.timeout_s(server) or math.inf
        self._blocks_s = 0.0
        self._ping, self._on_late = ping, on_late
        self._new_connection = partial(gateways.new_connection, server, socket_timeout=None)
        self._connecting = connecting
        self._connection: Any = None
        self._socket: Any = None
        # When each request was made, where its bytes end, and who waits for it. The last few are also in `_unsent`.
        self._owed: deque[tuple[float, int, asyncio.Future[Any]]] = deque()
        self._queued_bytes = 0
        # When bytes last came, or some of the oldest request's left. A dead server's socket takes later ones too.
        self._moved_s = -math.inf
        self._unsent: list[Request] = []
        self._has_unsent = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self.is_open = True
        self.task = self._loop.create_task(self._run())

    def waited_s(self) -> float:
        return monotonic() - self._owed[0][0] if self._owed else 0.0

    def is_idle(self) -> bool:
        return self.is_open and not self._owed

    def send(self, request: Request) -> asyncio.Future[Any]:
        packed, blocks_s = request.packed, request.blocks_s
        result = self._loop.create_future()
        self._blocks_s = blocks_s
        if blocks_s:
            result.add_done_callback(self._end_if_cancelled)
        self._queued_bytes += len(packed)
        self._owed.append((monotonic(), self._queued_bytes, result))
        self._unsent.append(request)
        self._has_unsent.set()
        if self._timer is None:
            self._watch()
        return result

    def fail(self, cause: BaseException) -> None:
        if not self.is_open:
            return
        self.is_open = False
        sent = len(self._owed) - len(self._unsent)
        for place, (_, _, result) in enumerate(self._owed):
            if not result.done():
                result.set_result(failure(NoAnswer if place < sent else NotSent, cause))
        self._owed.clear()
        self._unsent.clear()
        if self.task is not asyncio.current_task(self._loop):
            self.task.cancel()
        self._hang_up()

    def _hang_up(self) -> None:
        """Closing would tell the server nothing while another process has a copy of the socket."""
        its_socket, self._socket = self._socket, None
        _forks.forget(self)
        if its_socket is not None and self._pid == os.getpid():
            # uvloop's stand-in for a socket refuses `shutdown`. Its duplicate is a real one.
            with suppress(OSError), its_socket.dup() as duplicate:
                duplicate.shutdown(socket.SHUT_RDWR)

    def _end_if_cancelled(self, result: asyncio.Future[Any]) -> None:
        """Otherwise the command would go on waiting, and take an element that nobody asks for."""
        if result.cancelled():
            self.fail(asyncio.CancelledError())

    def _silent_since_s(self) -> float | None:
        return max(self._owed[0][0], self._moved_s) if self._owed else None

    def _watch(self) -> None:
        self._timer = None
        if (since_s := self._silent_since_s()) is None:
            return
        silent_s = monotonic() - since_s
        left_s = self._timeout_s + self._blocks_s - silent_s
        if left_s <= 0:
            return self.fail(redis.TimeoutError(f"no reply within {self._timeout_s} s"))
        if self._ping and silent_s >= SUSPECT_AFTER_S:
            self._ping().add_done_callback(partial(self._judge, since_s))
        else:
            self._tell_if_late()
        self._timer = self._loop.call_later(min(left_s, SUSPECT_AFTER_S), self._watch)

    def _judge(self, since_s: float, pong: asyncio.Future[Any]) -> None:
        if not isinstance(pong.result(), (NotSent, NoAnswer)):
            self._tell_if_late()
        elif self._silent_since_s() == since_s:
            self.fail(redis.TimeoutError(f"the server is silent: {pong.result()}"))

    def _tell_if_late(self) -> None:
        if self._on_late and self.waited_s() >= SUSPECT_AFTER_S:
            self._on_late()

    async def _run(self) -> None:
        writer = None
        try:
            # An eager task starts inside `__init__`, and must not fail before its first request.
            await asyncio.sleep(0)
            async with self._connecting:
                await self._connect()
            writer = self._loop.create_task(self._write())
            replies, stream = Replies(), self._connection._reader
            while self.is_open:
                received = await stream.read(CHUNK_BYTES)
                self._moved_s = monotonic()
                for reply in replies.read(received):
                    if len(self._owed) == len(self._unsent):
                        raise redis.ConnectionError(f"the server said, unasked: {reply}")
                    _, _, result = self._owed.popleft()
                    if not result.done():
                        result.set_result(reply)
        except (Exception, asyncio.CancelledError) as error:
            self.fail(error)
        finally:
            if writer is not None:
                writer.cancel()
            if self._connection is not None:
                await self._connection.disconnect(nowait=True)

    async def _connect(self) -> None:
        for tries_left in reversed(range(_forks.MAX_SET_UPS)):
            forks, self._connection = _forks.count(), self._new_connection()
            await self._connection.connect()
            self._socket = self._connection._writer.get_extra_info("socket")
            if self._socket is None:
                raise redis.ConnectionError("the server has closed the connection")
            _forks.keep_from_children(self, self._socket)
            if forks == _forks.count() or not tries_left:
                return
            self._hang_up()
            await self._connection.disconnect(nowait=True)

    async def _write(self) -> None:
        written_bytes = 0
        try:
            while await self._has_unsent.wait():
                self._has_unsent.clear()
                refuse_if_late(self._unsent)
                batch, self._unsent = b"".join([it.packed for it in self._unsent]), []
                for start in range(0, len(batch), CHUNK_BYTES):
                    # redis-py would connect again by itself, and replies would go to the wrong callers.
                    if not (self.is_open and self._connection.is_connected):
                        return
                    await self._connection.send_packed_command([batch[start : start + CHUNK_BYTES]])
                    if self._owed and self._owed[0][1] > written_bytes + start:
                        self._moved_s = monotonic()
                written_bytes += len(batch)
        except Exception as error:
            self.fail(error)


def _give_up(result: asyncio.Future[Any]) -> None:
    """The request keeps its place on the connection, which drops its reply."""
    if not result.done():
        result.set_result(NoAnswer("no reply in time"))


class Pipelines:
    """The connections of one event loop in one process."""

    def __init__(self, gateways: Gateways):
        self._gateways = gateways
        self._groups: dict[tuple[Server, bool, bool, bool, bool, bool], list[Pipeline]] = {}
        self._pongs: dict[tuple[Server, bytes], asyncio.Future[Any]] = {}
        self._connecting: dict[tuple[Server, bool], asyncio.Semaphore] = {}
        # When each server last listed the shards that are down, and where each one's slots begin and end.
        self._outlooks: dict[Server, tuple[float, list[int]]] = {}

    def _ping(self, server: Server, packed: bytes = PING) -> asyncio.Future[Any]:
        """One at a time."""
        key = server, packed
        if key not in self._pongs or self._pongs[key].done():
            self._pongs[key] = self.send(aside(server, packed))
        return self._pongs[key]

    def suspect(self, server: Server) -> None:
        """Leaves a server that is silent, or cut off from its cluster. Callers that all give up first would never learn that."""

        def judge(pong: asyncio.Future[Any]) -> None:
            if is_out_of_touch(pong.result()):
                self._gateways.leave(server)

        def ask() -> None:
            if not self._gateways.is_closed:
                self._ping(server, NEEDS_CLUSTER).add_done_callback(judge)

        # Not at once, since a loop that is ending cancels its tasks, and must be given no new one.
        asyncio.get_running_loop().call_later(SUSPECT_AFTER_S, ask)

    def _look(self, server: Server) -> None:
        """Asks which shards are down, unless that has just been done."""

        def note(answer: asyncio.Future[Any]) -> None:
            slots = answer.result() if isinstance(answer.result(), list) else []
            self._outlooks[server] = monotonic(), [slot + at % 2 for at, slot in enumerate(slots)]

        if server not in self._outlooks or monotonic() >= self._outlooks[server][0] + SUSPECT_AFTER_S:
            self._ping(server, NEEDS_CLUSTER).add_done_callback(note)

    def _is_for_down_shard(self, request: Request) -> bool:
        """Such a request waits out the cluster's timeout, and would hold up all behind it."""
        seen_s, bounds = self._outlooks.get(request.server, (0.0, []))
        if not (bounds and request.command) or monotonic() > seen_s + OUTLOOK_LASTS_S:
            return False
        return any(bisect_right(bounds, slot_of(bytes(self._gateways.encode(key)))) % 2 for key in keys_of(request.command))

    def send(self, request: Request) -> asyncio.Future[Any]:
        server, _, may_wait, _, has_fallback, is_aside, blocks_s, _, _ = request
        is_down = not blocks_s and self._is_for_down_shard(request)
        group = self._groups.setdefault((server, may_wait, has_fallback, is_aside, blocks_s > 0, is_down), [])
        # Quick requests keep to one connection while it moves, so that many share each write.
        is_moving = group and not may_wait and group[0].is_open and group[0].waited_s() <= STALLED_AFTER_S
        if blocks_s:
            best = self._unshared(group, request)
        else:
            best = group[0] if is_moving else self._least_held_up(group, request)
        result = best.send(request)
        if request.timeout_s < math.inf:
            timer = result.get_loop().call_later(request.timeout_s, _give_up, result)
            result.add_done_callback(lambda _: timer.cancel())
        return result

    def _open(self, request: Request) -> Pipeline:
        server = request.server
        ping = partial(self._ping, server) if request.has_fallback or request.blocks_s else None
        connecting = self._connecting.setdefault((server, request.blocks_s > 0), asyncio.Semaphore(MAX_CONNECTING))
        on_late = None if request.is_aside or request.blocks_s else partial(self._look, server)
        return Pipeline(self._gateways, server, connecting, ping, on_late)

    def _unshared(self, group: list[Pipeline], request: Request) -> Pipeline:
        idle = [pipeline for pipeline in group if pipeline.is_idle()]
        for spare in idle[MAX_CONNECTIONS:]:
            spare.fail(redis.ConnectionError("the connection is not needed"))
        group[:] = (pipeline for pipeline in group if pipeline.is_open)
        if not idle:
            group.append(self._open(request))
        return idle[0] if idle else group[-1]

    def _least_held_up(self, group: list[Pipeline], request: Request) -> Pipeline:
        most = MAX_CONNECTIONS if isinstance(request.server, int) else MAX_WORKER_CONNECTIONS
        most = 1 if request.is_aside else most
        group[:] = (pipeline for pipeline in group if pipeline.is_open)
        best = min(group, key=Pipeline.waited_s, default=None)
        if best is None or (best.waited_s() > STALLED_AFTER_S and len(group) < most):
            best = self._open(request)
            group.append(best)
        return best

    async def close(self) -> None:
        pipelines = [pipeline for group in self._groups.values() for pipeline in group]
        for pipeline in pipelines:
            pipeline.fail(redis.ConnectionError("the client is closed"))
        await asyncio.gather(*(pipeline.task for pipeline in pipelines), return_exceptions=True)
