"""A session's rules, with no I/O, so that the blocking and asyncio clients share them.

Each method is a generator. It yields a command to send or a number of seconds to sleep, and is
given the reply, or has redis-py's error thrown in.
"""

import re
import time
from collections import deque
from collections.abc import Generator, Iterator
from contextlib import contextmanager, suppress
from threading import Lock
from typing import Any, TypeVar

from redis import exceptions

from ._errors import (
    BadTokenError,
    Command,
    CommandError,
    InDoubtError,
    Operation,
    RollbackError,
    TidemarkError,
    UnavailableError,
)

T = TypeVar("T")
Steps = Generator[Command | float, Any, T]

BROKEN = (exceptions.ConnectionError, exceptions.TimeoutError)
# How many more commands are remembered before a gateway is asked which can be forgotten.
TRIM_EVERY = 256
# A long wait is made of short ones, so that a dead gateway is noticed.
WAIT_SLICE_S = 1.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.01, 0.5
# A command's own error has one of these codes, or else ERR, which redis-py strips.
KEPT_CODES = ("INSUFFICIENT", "WRONGTYPE")

_ROLLBACK = re.compile(r"ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+)")


def is_gateways_fault(error: exceptions.RedisError) -> bool:
    """Whether another gateway, or a later attempt, may do better."""
    if isinstance(error, exceptions.AuthenticationError):
        return False
    return isinstance(error, (*BROKEN, exceptions.TryAgainError)) or _code(error) == "INDOUBT"


@contextmanager
def connecting() -> Iterator[None]:
    """An error in setting up a connection must not pass for the answer to a command."""
    try:
        yield
    except exceptions.ResponseError as error:
        raise exceptions.ConnectionError(f"cannot set up a connection: {error}") from error


def _code(error: Exception) -> str:
    return str(error).partition(" ")[0]


class SessionState:
    def __init__(self, patience_s: float):
        self.token: str = ""
        self.issued = 0
        self.committed = 0
        self._patience_s = patience_s
        self._uncommitted: deque[Operation] = deque()
        self._trim_at = TRIM_EVERY
        self._in_doubt: Command | None = None
        self._rollback: RollbackError | None = None
        self._in_use = Lock()

    @contextmanager
    def exclusively(self) -> Iterator[None]:
        # Queueing instead would let a credit run behind a debit that then failed.
        if not self._in_use.acquire(blocking=False):
            raise TidemarkError("a session runs one call at a time")
        try:
            yield
        finally:
            self._in_use.release()

    def start(self) -> Steps[None]:
        self._adopt((yield from self._ask("NEW")))

    def resume(self, token: str) -> Steps[None]:
        self.token = token
        with suppress(RollbackError):  # The first call will raise it again.
            yield from self._refresh()

    def execute(self, command: Command) -> Steps[Any]:
        self._check_usable()
        if len(self._uncommitted) >= self._trim_at:
            with suppress(UnavailableError):
                yield from self._refresh(patience_s=0)
            self._trim_at = len(self._uncommitted) + TRIM_EVERY
        for pause_s in _pauses(self._patience_s):
            yield pause_s
            # Set first, so that it holds even if the caller is interrupted or cancelled.
            self._in_doubt = command
            try:
                reply = yield ("SESSION", "DO", self.token, *command)
            except exceptions.TryAgainError:
                self._in_doubt = None
            except exceptions.RedisError as error:
                if is_gateways_fault(error):
                    return (yield from self.resolve())
                self._in_doubt = None
                raise self._translate(error) from None
            else:
                return self._record(command, reply)
        raise UnavailableError(f"no shard would run {command[0]}")

    def resolve(self) -> Steps[Any]:
        command = self._in_doubt
        if command is None:
            raise TidemarkError("no command is in doubt")
        try:
            reply = yield from self._ask("RETRY", self.token, *command)
        except UnavailableError as error:
            raise InDoubtError(command) from error
        except (RollbackError, exceptions.ResponseError, exceptions.DataError):
            # It is lost, or is a command that no attempt could have run.
            self._in_doubt = None
            raise
        # A retry is answered only once it is committed.
        try:
            return self._record(command, reply)
        finally:
            self._learn(self.issued)

    def wait_committed(self, timeout_s: float | None) -> Steps[bool]:
        self._check_usable()
        deadline = time.monotonic() + (float("inf") if timeout_s is None else timeout_s)
        while self.committed < self.issued:
            left_s = max(0.0, deadline - time.monotonic())
            limit_ms = round(1000 * min(left_s, WAIT_SLICE_S))
            with suppress(UnavailableError):
                patience_s = min(left_s, self._patience_s)
                committed = yield from self._ask(
                    "WAIT", limit_ms, self.token, patience_s=patience_s
                )
                self._learn(committed)
            if time.monotonic() >= deadline:
                break
        return self.committed == self.issued

    def acknowledge(self) -> Steps[None]:
        if self._rollback is not None:
            self._adopt((yield from self._ask("ACK", self._rollback.worldline, self.token)))
            self.issued = self._rollback.kept
            self._uncommitted.clear()
            self._rollback = None

    def _refresh(self, patience_s: float | None = None) -> Steps[None]:
        info = yield from self._ask("INFO", self.token, patience_s=patience_s)
        pairs = info.items() if isinstance(info, dict) else zip(info[::2], info[1::2])
        fields = {_text(name): value for name, value in pairs}
        self.issued = fields["issued"]
        self._learn(fields["committed"])

    def _ask(self, *args: Any, patience_s: float | None = None) -> Steps[Any]:
        """Sends something that is safe to repeat until a gateway answers."""
        cause = None
        for pause_s in _pauses(self._patience_s if patience_s is None else patience_s):
            yield pause_s
            try:
                return (yield ("SESSION", *args))
            except exceptions.RedisError as error:
                if not is_gateways_fault(error):
                    raise self._translate(error) from None
                cause = error
        raise UnavailableError(f"no gateway answered SESSION {args[0]}") from cause

    def _check_usable(self) -> None:
        if self._in_doubt is not None:
            raise InDoubtError(self._in_doubt)
        if self._rollback is not None:
            raise self._rollback

    def _record(self, command: Command, reply: list[Any]) -> Any:
        token, result = reply
        self._adopt(token)
        self._in_doubt = None
        self.issued += 1
        self._uncommitted.append(Operation(self.issued, command))
        if isinstance(result, Exception):
            raise CommandError(str(result) if _code(result) in KEPT_CODES else f"ERR {result}")
        return result

    def _adopt(self, token: bytes | str) -> None:
        self.token = _text(token)

    def _learn(self, committed: int) -> None:
        self.committed = committed
        while self._uncommitted and self._uncommitted[0].number <= committed:
            self._uncommitted.popleft()

    def _translate(self, error: exceptions.RedisError) -> Exception:
        if found := _ROLLBACK.match(str(error)):
            worldline, kept, self.issued = map(int, found.groups())
            self._learn(kept)
            commands = dict(self._uncommitted)
            lost = [Operation(n, commands.get(n)) for n in range(kept + 1, self.issued + 1)]
            self._rollback = RollbackError(worldline, kept, lost)
            return self._rollback
        return BadTokenError(str(error)) if _code(error) == "BADTOKEN" else error


def _pauses(patience_s: float) -> Iterator[float]:
    """How long to sleep before each attempt, until patience runs out."""
    deadline = time.monotonic() + patience_s
    yield 0.0
    pause_s = FIRST_PAUSE_S
    while time.monotonic() + pause_s < deadline:
        yield pause_s
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)


def _text(value: bytes | str) -> str:
    return value.decode() if isinstance(value, bytes) else value


class BaseSession:
    """What a session knows without asking."""

    _state: SessionState

    @property
    def token(self) -> str:
        """All that another process needs to `resume` this session. It changes with each call."""
        return self._state.token

    @property
    def issued(self) -> int:
        """The number of the last operation that was answered."""
        return self._state.issued

    @property
    def committed(self) -> int:
        """Operations 1..committed are known to be committed. More may be."""
        return self._state.committed
