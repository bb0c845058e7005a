"""The asyncio client. A call that is cancelled may leave its command in doubt."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from typing import Any, Literal

import redis.asyncio

from ._action import PAUSE_S, ActionLog
from ._commands import Commands, Conversion
from ._errors import Command
from ._gateways import Gateways, NotSent, Request
from ._pipeline import Pipelines
from ._protocol import Steps, T
from ._session import BaseSession


class Client:
    """A cluster's gateways. Tasks may share it, and their sessions share a few connections.

    A call tries one gateway after another for `patience_s`. Other options go to redis-py;
    `socket_timeout` should be longer than the cluster's `--op-timeout-ms`.

    Commands go straight to the workers that can be reached. With `direct=False`, all go by gateways.
    """

    # A password and TLS (`rediss://`) are off because they must match the cluster. Put them in the
    # URL if it has them; they keep out strangers and eavesdroppers (journal/18-links-over-tcp.md).
    # redis-py's `decode_responses` gives text for bytes. It is off as in redis-py, whose replies
    # this client keeps (journal/97-typed-commands.md). Set it if your values are text. No gain was
    # measured for any of these.
    def __init__(self, *urls: str, patience_s: float = 30.0, direct: bool = True, **options: Any):
        self._gateways = Gateways(redis.asyncio.ConnectionPool, urls, options, direct)
        self._patience_s = patience_s
        # A forked child keeps its parent's entries, untouched: even closing those connections would
        # take them out of the event loop's poll set, which the two processes share.
        self._pipelines: dict[tuple[int, asyncio.AbstractEventLoop], Pipelines] = {}

    async def session(self) -> "Session":
        session = Session(self)
        await session._drive(session._state.start())
        return session

    async def resume(self, token: str) -> "Session":
        """Takes over a session by its newest token. Its previous holder must not use it again."""
        session = Session(self)
        await session._drive(session._state.resume(token))
        return session

    async def close(self) -> None:
        self._gateways.close()
        await self._own_pipelines().close()

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _own_pipelines(self) -> Pipelines:
        owner = os.getpid(), asyncio.get_running_loop()
        if owner not in self._pipelines:
            for pid, loop in list(self._pipelines):
                if pid == owner[0] and loop.is_closed():
                    self._pipelines.pop((pid, loop), None)
            self._pipelines[owner] = Pipelines(self._gateways)
        return self._pipelines[owner]

    async def _perform(self, step: Request | float) -> Any:
        if not isinstance(step, Request):
            return await asyncio.sleep(step) if step else None
        if self._gateways.is_closed:
            return NotSent("the client is closed")
        pipelines = self._own_pipelines()
        try:
            return await pipelines.send(step)
        except asyncio.CancelledError:
            pipelines.suspect(step.server)
            raise


class Session(BaseSession):
    """One player's operations, in order. Make one call at a time."""

    _is_async_client: Literal[True] = True  # redis-py's signatures choose their types by this.

    def __init__(self, client: Client):
        super().__init__(client._gateways, client._patience_s)
        self._client = client

    async def execute(self, *command: Any) -> Any:
        """Runs a command exactly once, and returns its reply, which is not yet committed."""
        return await self._execute(command, None)

    # A timeout bounds the wait. It is off so that a return means that the work is committed. Give
    # one if the caller can go on without that. No journal entry covers it, and no gain was
    # measured.
    async def wait_committed(self, timeout_s: float | None = None) -> bool:
        """Returns whether everything so far was committed in time."""
        return await self._drive(self._state.wait_committed(timeout_s))

    async def run(self, action: Callable[["Action"], Awaitable[T]]) -> T:
        """Calls `action`, and returns or raises what it did once all its commands are committed.

        If a rollback takes some, this acknowledges it and calls `action` again. The commands that
        were kept then give their earlier replies, and do not run twice. So it must send the same
        commands whenever it gets the same replies, and send them through its argument.

        The session refuses every other call meanwhile. If this is abandoned after a rollback, the
        next call raises a RollbackError with the lost commands that it had not done again.
        """
        log = ActionLog(self._state)
        self._calls[log] = None
        try:
            self._check_alone()
            await self._drive(log.begin(), log)
            while True:
                try:
                    log.sender = sender = Action(self, log)
                    result = await action(sender)
                except Exception as error:
                    if await self._finish(log, error):
                        raise
                else:
                    if await self._finish(log):
                        return result
        finally:
            del self._calls[log]

    async def acknowledge(self) -> None:
        """Accepts the loss that a RollbackError told of. Numbering goes on from what was kept."""
        await self._drive(self._state.acknowledge())

    async def resolve(self) -> Any:
        """Finishes the command that is `in_doubt`, as its `execute` would have."""
        return self._state.deliver(await self._drive(self._state.resolve()))

    async def _execute(self, command: Command, conversion: Conversion | None) -> Any:
        return self._state.deliver(await self._drive(self._state.execute(command, conversion)))

    async def _finish(self, log: ActionLog, raised: Exception | None = None) -> bool:
        log.sender = None
        while self._is_sending_for(log):  # The action has left a command to another task.
            await asyncio.sleep(PAUSE_S)
        return await self._drive(log.finish(raised), log)

    async def _drive(self, steps: Steps[T], log: ActionLog | None = None) -> T:
        self._calls[steps] = log
        try:
            self._check_alone(log)
            step = next(steps)
            while True:
                step = steps.send(await self._client._perform(step))
        except StopIteration as done:
            return done.value
        finally:
            del self._calls[steps]


class Action(Commands):
    """A session's commands, as `Session.run` gives them to an action. They wait out outages."""

    _is_async_client: Literal[True] = True

    def __init__(self, session: Session, log: ActionLog):
        self._session, self._log = session, log

    async def execute(self, *command: Any) -> Any:
        return await self._execute(command, None)

    async def _execute(self, command: Command, conversion: Conversion | None) -> Any:
        self._session._check_sender(self._log, self)
        outcome = await self._session._drive(self._log.execute(command, conversion), self._log)
        return self._session._state.deliver(outcome)
