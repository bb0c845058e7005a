"""The blocking client."""

import os
import time
from typing import Any

import redis

from ._gateways import Gateways, NoAnswer, NotSent, Request, failure
from ._protocol import BaseSession, Steps, T


class Client:
    """A cluster's gateways. Threads may share it, and a forked child may go on using it.

    A call tries one gateway after another for `patience_s`. Other options go to redis-py;
    `socket_timeout` should be longer than the cluster's `--op-timeout-ms`.
    """

    def __init__(self, *urls: str, patience_s: float = 30.0, **options: Any):
        self._gateways = Gateways(redis.ConnectionPool, urls, options)
        self._patience_s = patience_s
        # By process and gateway. A connection is here only while it is owed no reply: a call takes
        # it out, and puts it back only after reading. A call that ends early drops it.
        self._idle: dict[tuple[int, int], list[redis.Connection]] = {}

    def session(self) -> "Session":
        session = Session(self)
        session._drive(session._state.start())
        return session

    def resume(self, token: str) -> "Session":
        """Takes over a session by its newest token. Its previous holder must not use it again."""
        session = Session(self)
        session._drive(session._state.resume(token))
        return session

    def close(self) -> None:
        self._gateways.is_closed = True
        idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.disconnect()  # In a child, this leaves the parent's end open.

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _perform(self, step: Request | float) -> Any:
        if not isinstance(step, Request):
            return time.sleep(step) if step else None
        idle = self._idle.setdefault((os.getpid(), step.gateway), [])
        try:
            connection = self._take(idle, step.gateway)
        except redis.RedisError as error:
            return failure(NotSent, error)
        try:
            connection.send_packed_command([step.packed])
            result = connection.read_response(disable_decoding=True)
        except redis.ResponseError as error:
            result = error
        except redis.RedisError as error:
            connection.disconnect()
            return failure(NoAnswer, error)
        idle.append(connection)
        return result

    def _take(self, idle: list[redis.Connection], gateway: int) -> redis.Connection:
        while True:
            try:
                connection = idle.pop()
            except IndexError:
                connection = self._gateways.new_connection(gateway)
                connection.connect()
                return connection
            # One that the gateway has closed would put a command in doubt for nothing.
            try:
                if not connection.can_read():
                    return connection
            except redis.ConnectionError:
                pass
            connection.disconnect()


class Session(BaseSession):
    """One player's operations, in order. Make one call at a time."""

    def __init__(self, client: Client):
        super().__init__(client._gateways, client._patience_s)
        self._client = client

    def execute(self, *command: Any) -> Any:
        """Runs a command exactly once, and returns its reply, which is not yet committed."""
        return self._state.deliver(self._drive(self._state.execute(command)))

    def wait_committed(self, timeout_s: float | None = None) -> bool:
        """Returns whether everything so far was committed in time."""
        return self._drive(self._state.wait_committed(timeout_s))

    def acknowledge(self) -> None:
        """Accepts the loss that a RollbackError told of. Numbering goes on from what was kept."""
        self._drive(self._state.acknowledge())

    def resolve(self) -> Any:
        """Finishes the command that is `in_doubt`, as its `execute` would have."""
        return self._state.deliver(self._drive(self._state.resolve()))

    def _drive(self, steps: Steps[T]) -> T:
        self._calls[steps] = None
        try:
            self._check_alone()
            step = next(steps)
            while True:
                step = steps.send(self._client._perform(step))
        except StopIteration as done:
            return done.value
        finally:
            del self._calls[steps]
