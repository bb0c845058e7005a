"""The asyncio client. A call that is cancelled may leave its command in doubt."""

import asyncio
from typing import Any

import redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from ._errors import Command
from ._protocol import BaseSession, SessionState, Steps, T, connecting, is_gateways_fault


async def _set_up(connection: Any) -> None:
    with connecting():
        await connection.on_connect()


class Client:
    """A cluster's gateways. Tasks may share it.

    A call tries one gateway after another for `patience_s`. Other options go to redis-py;
    `socket_timeout` should be longer than the cluster's `--op-timeout-ms`.
    """

    def __init__(self, *urls: str, patience_s: float = 30.0, **options: Any):
        if not urls:
            raise ValueError("give at least one gateway's URL")
        # redis-py would resend a command after a broken connection, and so might run it twice.
        options = {"socket_timeout": 10.0, **options, "retry": Retry(NoBackoff(), 0)}
        options["redis_connect_func"] = _set_up
        self._gateways = [redis.asyncio.Redis.from_url(url, **options) for url in urls]
        self._current = 0
        self._patience_s = patience_s

    async def session(self) -> "Session":
        session = Session(self)
        await session._drive(session._state.start())
        return session

    async def resume(self, token: str) -> "Session":
        """Takes over a session by its newest token. Its previous holder must have stopped."""
        session = Session(self)
        await session._drive(session._state.resume(token))
        return session

    async def close(self) -> None:
        for gateway in self._gateways:
            await gateway.aclose()

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _perform(self, step: Command | float) -> Any:
        if not isinstance(step, tuple):
            return await asyncio.sleep(step) if step else None
        index = self._current
        try:
            return await self._gateways[index].execute_command(*step)
        except redis.RedisError as error:
            if is_gateways_fault(error):
                self._current = (index + 1) % len(self._gateways)
            raise


class Session(BaseSession):
    """One player's operations, in order. Make one call at a time."""

    def __init__(self, client: Client):
        self._client = client
        self._state = SessionState(client._patience_s)

    async def execute(self, *command: Any) -> Any:
        """Runs a command exactly once, and returns its reply, which is not yet committed."""
        return await self._drive(self._state.execute(command))

    async def wait_committed(self, timeout_s: float | None = None) -> bool:
        """Returns whether everything so far was committed in time."""
        return await self._drive(self._state.wait_committed(timeout_s))

    async def acknowledge(self) -> None:
        """Accepts the loss that a RollbackError told of. Numbering goes on from what was kept."""
        await self._drive(self._state.acknowledge())

    async def resolve(self) -> Any:
        """Finishes the command that an InDoubtError told of, as `execute` would have."""
        return await self._drive(self._state.resolve())

    async def _drive(self, steps: Steps[T]) -> T:
        with self._state.exclusively():
            try:
                step = next(steps)
                while True:
                    try:
                        reply = await self._client._perform(step)
                    except redis.RedisError as error:
                        step = steps.throw(error)
                    else:
                        step = steps.send(reply)
            except StopIteration as done:
                return done.value
