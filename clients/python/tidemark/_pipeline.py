"""Many sessions' requests on a few asyncio connections.

A connection's own tasks do all of its writing and reading. A caller only queues a request and
awaits a future, so cancelling it can neither leave half a request nor shift the replies.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

import redis

from ._gateways import PING, SUSPECT_AFTER_S, Gateways, NoAnswer, NotSent, Request, Server, aside, failure
from ._refusals import code_of
from ._replies import Replies

# Replies come in order, so new requests avoid a connection whose oldest has waited this long.
STALLED_AFTER_S = 0.05
# To each gateway, for quick requests and again for those that may wait.
MAX_CONNECTIONS = 16
# Workers are many, and are sent no command that waits.
MAX_WORKER_CONNECTIONS = 4
READ_BYTES = 64 << 10
# A server that is cut off from its cluster answers PING, but gives this TRYAGAIN.
NEEDS_CLUSTER = b"*2\r\n$8\r\nTIDEMARK\r\n$4\r\nDOWN\r\n"


class Pipeline:
    """One connection. Once it fails it is never used again.

    With a way to `ping` its server, it fails as soon as that is silent.
    """

    def __init__(self, gateways: Gateways, server: Server, ping: Callable[[], asyncio.Future[Any]] | None):
        self._loop = asyncio.get_running_loop()
        self._timeout_s = gateways.timeout_s(server) or math.inf
        self._blocks_s = 0.0
        self._ping = ping
        self._connection = gateways.new_connection(server, socket_timeout=None)
        # When each request was made, and who waits for it. The last few are also in `_unsent`.
        self._owed: deque[tuple[float, asyncio.Future[Any]]] = deque()
        self._unsent: list[bytes] = []
        self._has_unsent = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self.is_open = True
        self.task = self._loop.create_task(self._run())

    def waited_s(self) -> float:
        return self._loop.time() - self._owed[0][0] if self._owed else 0.0

    def is_idle(self) -> bool:
        return self.is_open and not self._owed

    def send(self, packed: bytes, blocks_s: float) -> asyncio.Future[Any]:
        result = self._loop.create_future()
        self._blocks_s = blocks_s
        if blocks_s:
            result.add_done_callback(self._end_if_cancelled)
        self._owed.append((self._loop.time(), result))
        self._unsent.append(packed)
        self._has_unsent.set()
        if self._timer is None:
            self._watch()
        return result

    def fail(self, cause: BaseException) -> None:
        if not self.is_open:
            return
        self.is_open = False
        sent = len(self._owed) - len(self._unsent)
        for place, (_, result) in enumerate(self._owed):
            if not result.done():
                result.set_result(failure(NoAnswer if place < sent else NotSent, cause))
        self._owed.clear()
        self._unsent.clear()
        if self.task is not asyncio.current_task(self._loop):
            self.task.cancel()

    def _end_if_cancelled(self, result: asyncio.Future[Any]) -> None:
        """Otherwise the command would go on waiting, and take an element that nobody asks for."""
        if result.cancelled():
            self.fail(asyncio.CancelledError())

    def _watch(self) -> None:
        self._timer = None
        if not self._owed:
            return
        waited_s = self.waited_s()
        left_s = self._timeout_s + self._blocks_s - waited_s
        if left_s <= 0:
            return self.fail(redis.TimeoutError(f"no reply within {self._timeout_s} s"))
        if self._ping:
            left_s = min(left_s, SUSPECT_AFTER_S)
            if waited_s >= SUSPECT_AFTER_S:
                self._ping().add_done_callback(partial(self._judge, self._owed[0]))
        if left_s < math.inf:
            self._timer = self._loop.call_later(left_s, self._watch)

    def _judge(self, oldest: object, pong: asyncio.Future[Any]) -> None:
        is_still_owed = self._owed and self._owed[0] is oldest
        if is_still_owed and isinstance(pong.result(), (NotSent, NoAnswer)):
            self.fail(redis.TimeoutError(f"the server is silent: {pong.result()}"))

    async def _run(self) -> None:
        writer = None
        try:
            # An eager task starts inside `__init__`, and must not fail before its first request.
            await asyncio.sleep(0)
            await self._connection.connect()
            writer = self._loop.create_task(self._write())
            replies, stream = Replies(), self._connection._reader
            while self.is_open:
                for reply in replies.read(await stream.read(READ_BYTES)):
                    if len(self._owed) == len(self._unsent):
                        raise redis.ConnectionError(f"the server said, unasked: {reply}")
                    _, result = self._owed.popleft()
                    if not result.done():
                        result.set_result(reply)
        except (Exception, asyncio.CancelledError) as error:
            self.fail(error)
        finally:
            if writer is not None:
                writer.cancel()
            await self._connection.disconnect(nowait=True)

    async def _write(self) -> None:
        try:
            # redis-py would connect again by itself, and replies would go to the wrong callers.
            while await self._has_unsent.wait() and self.is_open and self._connection.is_connected:
                self._has_unsent.clear()
                batch, self._unsent = self._unsent, []
                await self._connection.send_packed_command(batch)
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
        self._groups: dict[tuple[Server, bool, bool, bool, bool], list[Pipeline]] = {}
        self._pongs: dict[tuple[Server, bytes], asyncio.Future[Any]] = {}

    def _ping(self, server: Server, packed: bytes = PING) -> asyncio.Future[Any]:
        """One at a time."""
        key = server, packed
        if key not in self._pongs or self._pongs[key].done():
            self._pongs[key] = self.send(aside(server, packed))
        return self._pongs[key]

    def suspect(self, server: Server) -> None:
        """Leaves a server that is silent, or cut off from its cluster. Callers that all give up first would never learn that."""

        def judge(pong: asyncio.Future[Any]) -> None:
            if not isinstance(pong.result(), (NotSent, NoAnswer)) and code_of(pong.result()) != "TRYAGAIN":
                return
            if isinstance(server, int):
                self._gateways.pass_over(server)
            else:
                server.note_failure()

        def ask() -> None:
            if not self._gateways.is_closed:
                self._ping(server, NEEDS_CLUSTER).add_done_callback(judge)

        # Not at once, since a loop that is ending cancels its tasks, and must be given no new one.
        asyncio.get_running_loop().call_later(SUSPECT_AFTER_S, ask)

    def send(self, request: Request) -> asyncio.Future[Any]:
        server, _, may_wait, _, has_fallback, is_aside, blocks_s = request
        group = self._groups.setdefault((server, may_wait, has_fallback, is_aside, blocks_s > 0), [])
        # Quick requests keep to one connection while it moves, so that many share each write.
        is_moving = group and not may_wait and group[0].is_open and group[0].waited_s() <= STALLED_AFTER_S
        if blocks_s:
            best = self._unshared(group, server)
        else:
            best = group[0] if is_moving else self._least_held_up(group, request)
        result = best.send(request.packed, blocks_s)
        if request.timeout_s < math.inf:
            timer = result.get_loop().call_later(request.timeout_s, _give_up, result)
            result.add_done_callback(lambda _: timer.cancel())
        return result

    def _unshared(self, group: list[Pipeline], server: Server) -> Pipeline:
        idle = [pipeline for pipeline in group if pipeline.is_idle()]
        for spare in idle[MAX_CONNECTIONS:]:
            spare.fail(redis.ConnectionError("the connection is not needed"))
        group[:] = (pipeline for pipeline in group if pipeline.is_open)
        if not idle:
            group.append(Pipeline(self._gateways, server, partial(self._ping, server)))
        return idle[0] if idle else group[-1]

    def _least_held_up(self, group: list[Pipeline], request: Request) -> Pipeline:
        most = MAX_CONNECTIONS if isinstance(request.server, int) else MAX_WORKER_CONNECTIONS
        most = 1 if request.is_aside else most
        group[:] = (pipeline for pipeline in group if pipeline.is_open)
        best = min(group, key=Pipeline.waited_s, default=None)
        if best is None or (best.waited_s() > STALLED_AFTER_S and len(group) < most):
            check = partial(self._ping, request.server) if request.has_fallback else None
            best = Pipeline(self._gateways, request.server, check)
            group.append(best)
        return best

    async def close(self) -> None:
        pipelines = [pipeline for group in self._groups.values() for pipeline in group]
        for pipeline in pipelines:
            pipeline.fail(redis.ConnectionError("the client is closed"))
        await asyncio.gather(*(pipeline.task for pipeline in pipelines), return_exceptions=True)
