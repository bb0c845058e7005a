"""The blocking client."""

import math
import time
from collections.abc import Callable, Iterable
from typing import Any, Literal

import redis

from ._action import PAUSE_S, ActionLog
from ._commands import Commands, Conversion
from ._connections import Connections
from ._errors import Command, TidemarkError
from ._gateways import Gateways, Request, copy_of
from ._protocol import Outcome, Progress, Steps, T
from ._session import ONE_AT_A_TIME, BaseSession, Batch


class Client:
    """A cluster's gateways. Threads may share it, and a forked child may go on using it.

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
        self._gateways = Gateways(redis.ConnectionPool, urls, options, direct)
        self._patience_s = patience_s
        self._connections = Connections(self._gateways)

    def session(self) -> "Session":
        session = Session(self)
        session._drive(session._state.start())
        return session

    def resume(self, token: str) -> "Session":
        """Takes over a session by its newest token. Its previous holder must not use it again."""
        session = Session(self)
        session._drive(session._state.resume(token))
        return session

    def run(self, calls: Iterable["Call"]) -> None:
        """Makes many sessions' deferred calls at once, pipelined from this thread.

        It returns when all have ended. Each has its own `result()`, which may raise.
        """
        calls = list(calls)
        if any(call._steps is None or call._session._client is not self for call in calls):
            raise TidemarkError("a call is run once, by its session's client")
        batch = Batch(is_running=True)
        try:
            for call in calls:
                call._session._join(batch)
            running = {call: call._steps for call in calls}
            for call in calls:
                call._steps = None
            results: dict[Call, Any] = dict.fromkeys(calls)
            while results:
                due = {call: call._advance(running[call], it) for call, it in results.items()}
                results = self._perform_all({c: it for c, it in due.items() if it is not None})
        finally:
            batch.is_running = False

    def close(self) -> None:
        self._gateways.close()
        self._connections.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _perform(self, step: Request | float) -> Any:
        if not isinstance(step, Request):
            return time.sleep(step) if step else None
        return self._exchange(step)[0]

    def _perform_all(self, steps: dict["Call", Request | float]) -> dict["Call", Any]:
        results: dict[Call, Any] = dict.fromkeys(steps)
        groups: dict[object, dict[Call, Request]] = {}
        for call, step in steps.items():
            if isinstance(step, Request):
                kind = step.server, step.is_aside, step.has_fallback, step.timeout_s < math.inf
                groups.setdefault(call if step.blocks_s else kind, {})[call] = step
        ended_s = dict.fromkeys(steps, time.monotonic())
        exchanges = self._connections.exchange([list(group.values()) for group in groups.values()])
        for group, exchange in zip(groups.values(), exchanges):
            results.update(zip(group, exchange.results))
            ended_s.update(dict.fromkeys(group, exchange.ended_s))
        if blocking := [call for call, it in steps.items() if isinstance(it, Request) and it.blocks_s]:
            unblocked_s = max(ended_s[call] for call in blocking)
            for call in steps:
                call._session._state.held_up_s += max(0.0, unblocked_s - ended_s[call])
        self._perform(max((it for it in steps.values() if not isinstance(it, Request)), default=0))
        return results

    def _exchange(self, request: Request) -> list[Any]:
        return self._connections.exchange([[request]])[0].results


class Session(BaseSession):
    """One player's operations, in order. Make one call at a time."""

    _is_async_client: Literal[False] = False  # redis-py's signatures choose their types by this.

    def __init__(self, client: Client):
        super().__init__(client._gateways, client._patience_s)
        self._client = client

    def execute(self, *command: Any) -> Any:
        """Runs a command exactly once, and returns its reply, which is not yet committed."""
        return self._execute(command, None)

    # A timeout bounds the wait. It is off so that a return means that the work is committed. Give
    # one if the caller can go on without that. No journal entry covers it, and no gain was
    # measured.
    def wait_committed(self, timeout_s: float | None = None) -> bool:
        """Returns whether everything so far was committed in time."""
        return self._drive(self._state.wait_committed(timeout_s))

    def run(self, action: Callable[["Action"], T]) -> T:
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
            self._drive(log.begin(), log)
            while True:
                try:
                    log.sender = sender = Action(self, log)
                    result = action(sender)
                except Exception as error:
                    if self._finish(log, error):
                        raise
                else:
                    if self._finish(log):
                        return result
        finally:
            del self._calls[log]

    def acknowledge(self) -> None:
        """Accepts the loss that a RollbackError told of. Numbering goes on from what was kept."""
        self._drive(self._state.acknowledge())

    def resolve(self) -> Any:
        """Finishes the command that is `in_doubt`, as its `execute` would have."""
        return self._state.deliver(self._drive(self._state.resolve()))

    def defer(self) -> Any:
        """Has this session's commands, `execute`, `resolve` and `wait_committed`. Each only returns
        a Call, for `Client.run`."""
        return Deferred(self)

    def _execute(self, command: Command, conversion: Conversion | None) -> Any:
        return self._state.deliver(self._drive(self._state.execute(command, conversion)))

    def _join(self, batch: Batch) -> None:
        if self._batch.is_running:
            raise TidemarkError(ONE_AT_A_TIME)
        self._batch = batch
        self._check_alone()

    def _finish(self, log: ActionLog, raised: Exception | None = None) -> bool:
        log.sender = None
        while self._is_sending_for(log):  # The action has left a command to another thread.
            time.sleep(PAUSE_S)
        return self._drive(log.finish(raised), log)

    def _drive(self, steps: Steps[T], log: ActionLog | None = None) -> T:
        self._calls[steps] = log
        try:
            self._check_alone(log)
            step = next(steps)
            while True:
                step = steps.send(self._client._perform(step))
        except StopIteration as done:
            return done.value
        finally:
            del self._calls[steps]


class Deferred(Commands):
    def __init__(self, session: Session):
        self._session = session

    def execute(self, *command: Any) -> "Call":
        return self._execute(command, None)

    def resolve(self) -> "Call":
        return Call(self._session, self._session._state.resolve())

    # The timeout is off, as in `Session.wait_committed`, which says when to give one.
    def wait_committed(self, timeout_s: float | None = None) -> "Call":
        return Call(self._session, self._session._state.wait_committed(timeout_s))

    def _execute(self, command: Command, conversion: Conversion | None) -> "Call":
        return Call(self._session, self._session._state.execute(copy_of(command), conversion))


class Call:
    """One session's part in `Client.run`. Its command is in doubt until `result()` is taken, so
    nothing can follow a command whose outcome nobody saw."""

    def __init__(self, session: Session, steps: Steps[Any]):
        self._session = session
        self._steps: Steps[Any] | None = steps  # Until it is run.
        # The session as the call left it, and what the call returned or raised.
        self._end: tuple[Progress, Any] | None = None

    def result(self) -> Any:
        """Returns or raises what the call would have, had it not been deferred."""
        if self._end is None:
            raise TidemarkError("the call has not ended; run it, or see the session's `in_doubt`")
        state, (left, outcome) = self._session._state, self._end
        if isinstance(outcome, Exception):
            raise outcome
        if not isinstance(outcome, Outcome):
            return outcome
        if state.progress is not left or self._session._count_calls():
            raise TidemarkError("the command's outcome has been given already, or is `resolve`'s")
        return state.deliver(outcome)

    def _advance(self, steps: Steps[Any], result: Any) -> Request | float | None:
        """Returns the next step, or None if the call has ended."""
        try:
            return steps.send(result)
        except StopIteration as done:
            self._end = self._session._state.progress, done.value
        except Exception as error:  # noqa: BLE001 - `result` raises it.
            self._end = self._session._state.progress, error
        return None


class Action(Commands):
    """A session's commands, as `Session.run` gives them to an action. They wait out outages."""

    _is_async_client: Literal[False] = False

    def __init__(self, session: Session, log: ActionLog):
        self._session, self._log = session, log

    def execute(self, *command: Any) -> Any:
        return self._execute(command, None)

    def _execute(self, command: Command, conversion: Conversion | None) -> Any:
        self._session._check_sender(self._log, self)
        outcome = self._session._drive(self._log.execute(command, conversion), self._log)
        return self._session._state.deliver(outcome)
