"""The session rules of `clients/README.md`, with no I/O, for the blocking and asyncio clients.

Each call is a generator. It yields a Request to send or a number of seconds to sleep, and is given
the result. A signal's handler or a cancellation may abandon it anywhere, so all that must agree is
in one immutable `Progress`, which only ever changes by a single assignment.
"""

import os
import re
import time
from collections.abc import Generator, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from redis import exceptions

from ._commands import Commands, Options
from ._errors import (
    BadTokenError,
    Command,
    CommandError,
    InDoubtError,
    Operation,
    RollbackError,
    SessionEndedError,
    TidemarkError,
    UnavailableError,
    UnresolvedError,
)
from ._gateways import (
    MAX_REQUEST_ARGUMENTS,
    MAX_REQUEST_BYTES,
    Gateways,
    NoAnswer,
    NotSent,
    Request,
    copy_of,
    text_of,
)

T = TypeVar("T")
Steps = Generator[Request | float, Any, T]

# How many more commands are remembered before a gateway is asked which can be forgotten.
TRIM_EVERY = 256
# A long wait is made of short ones, so that a dead gateway is noticed.
WAIT_SLICE_S = 1.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.01, 0.5

ONE_AT_A_TIME = "a session runs one call at a time"

_ROLLBACK = re.compile(r"ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+)")
# Refusals that depend on nothing but the command, so that no attempt at it can have run.
_NEVER_RUNS = re.compile(
    r"CROSSSLOT |ERR (unknown command (?!'SESSION')|wrong number of arguments"
    r"|a session runs only|a cluster-wide command|\S+ is not supported)",
    re.IGNORECASE,
)


class Progress(NamedTuple):
    token: str = ""
    issued: int = 0
    committed: int = 0
    # Set before a command is sent, and cleared only as its outcome is handed to the caller.
    in_doubt: Command | None = None
    # The world-line to acknowledge. Operations committed+1..issued are lost.
    rolled_back_to: int | None = None
    # Why the session is over.
    ended: str | None = None


class Outcome(NamedTuple):
    """A command's reply or error, and the session as it will be once the caller has that."""

    progress: Progress
    result: Any


class SessionState:
    def __init__(self, gateways: Gateways, patience_s: float):
        self.progress = Progress()
        self._gateways = gateways
        self._patience_s = patience_s
        self._pid = os.getpid()
        # What was sent, by number. Only the entries for committed+1..issued mean anything.
        self._commands: dict[int, Command] = {}
        self._trim_at = TRIM_EVERY
        # How to convert the reply to the latest command, also if `resolve` gives it.
        self._options: Options | None = None

    def start(self) -> Steps[None]:
        token = yield from self._ask("NEW")
        self.progress = Progress(token.decode())

    def resume(self, token: str | bytes) -> Steps[None]:
        self.progress = Progress(token.decode() if isinstance(token, bytes) else token)
        with suppress(RollbackError):  # The first call will raise it again.
            yield from self._refresh(self._patience_s)

    def execute(self, command: Command, options: Options | None) -> Steps[Outcome]:
        self._check_usable()
        command = copy_of(command)
        packed = self._gateways.pack("SESSION", "DO", self.progress.token, *command)
        # What could not be retried must not be tried.
        retry_bytes = len(packed) + len("RETRY") - len("DO")
        if retry_bytes > MAX_REQUEST_BYTES or len(command) + 3 > MAX_REQUEST_ARGUMENTS:
            raise exceptions.ResponseError("the command is too large to send; split it")
        if len(self._commands) >= self._trim_at:
            with suppress(UnavailableError):
                yield from self._refresh(patience_s=0)
            self._trim_at = len(self._commands) + TRIM_EVERY

        before, result, self._options = self.progress, None, options
        self._commands[before.issued + 1] = command
        for pause_s, gateway in self._attempts(self._patience_s):
            yield pause_s
            self.progress = before._replace(in_doubt=command)
            result = yield Request(gateway, packed, may_wait=pause_s > 0)
            if not isinstance(result, Exception):
                return self._answered(command, result, is_committed=False)
            if isinstance(result, NoAnswer) or _code(result) == "INDOUBT":
                self._pass_over(gateway)
                return (yield from self.resolve())
            self.progress = before
            if not _may_do_better(result):
                raise self._translate(result)
        raise UnavailableError(f"no shard would run {command[0]}: {result}") from result

    def resolve(self) -> Steps[Outcome]:
        self._check_alive()
        command = self.progress.in_doubt
        if command is None:
            raise TidemarkError("no command is in doubt")
        packed = self._gateways.pack("SESSION", "RETRY", self.progress.token, *command)
        result, refusals = None, 0
        for pause_s, gateway in self._attempts(self._patience_s):
            yield pause_s
            result = yield Request(gateway, packed, may_wait=True)
            if not isinstance(result, Exception):
                return self._answered(command, result, is_committed=True)
            code = _code(result)
            if code == "ROLLBACK":
                raise self._translate(result)
            # Any other error is about this attempt, and the first may have run all the same. One
            # gateway may have a wrong clock or an older version, so the others get their turn.
            if code == "BADTOKEN" or (code and _NEVER_RUNS.match(text_of(result))):
                refusals += 1
                if refusals < self._gateways.count:
                    continue
                if code != "BADTOKEN":
                    return Outcome(self.progress._replace(in_doubt=None), result)
                doubt = InDoubtError(command, is_final=True)
                self.progress = self.progress._replace(ended=str(doubt))
                raise doubt from result
        raise InDoubtError(command) from result

    def deliver(self, outcome: Outcome) -> Any:
        """Ends the doubt. Nothing is called after that, so no signal's handler runs before the
        caller has the result: an interrupted command is in doubt, or else has no effect."""
        progress, result = outcome
        is_error = isinstance(result, Exception)
        self.progress = progress
        if is_error:
            raise result
        return result

    def wait_committed(self, timeout_s: float | None) -> Steps[bool]:
        self._check_usable()
        deadline = time.monotonic() + (float("inf") if timeout_s is None else timeout_s)
        while self.progress.committed < self.progress.issued:
            left_s = max(0.0, deadline - time.monotonic())
            wait = ("WAIT", round(1000 * min(left_s, WAIT_SLICE_S)), self.progress.token)
            try:
                self._learn((yield from self._ask(*wait, patience_s=min(left_s, self._patience_s))))
            except UnavailableError:
                if self._gateways.is_closed:
                    raise
                yield FIRST_PAUSE_S
            if time.monotonic() >= deadline:
                break
        return self.progress.committed == self.progress.issued

    def acknowledge(self) -> Steps[None]:
        self._check_alive()
        worldline, kept = self.progress.rolled_back_to, self.progress.committed
        if worldline is not None:
            token = yield from self._ask("ACK", worldline, self.progress.token)
            self.progress = Progress(token.decode(), kept, kept)

    def token(self) -> str:
        self._check_alive()
        progress = self.progress
        if progress.in_doubt is not None:
            raise UnresolvedError(progress.in_doubt)
        return progress.token

    def _refresh(self, patience_s: float) -> Steps[None]:
        info = yield from self._ask("INFO", self.progress.token, patience_s=patience_s)
        fields = info if isinstance(info, dict) else dict(zip(info[::2], info[1::2]))
        self.progress = self.progress._replace(issued=fields[b"issued"])
        self._learn(fields[b"committed"])

    def _ask(self, *args: Any, patience_s: float | None = None) -> Steps[Any]:
        """Sends something that is safe to repeat until a gateway answers."""
        packed, result, wrong_passwords = self._gateways.pack("SESSION", *args), None, 0
        patience_s = self._patience_s if patience_s is None else patience_s
        for pause_s, gateway in self._attempts(patience_s):
            yield pause_s
            result = yield Request(gateway, packed, may_wait=args[0] != "NEW")
            if not isinstance(result, Exception):
                return result
            if not _may_do_better(result):
                raise self._translate(result)
            # Opening a session reports a wrong password at once. Later calls wait for a fix.
            is_opening = args[0] in ("NEW", "INFO")
            if is_opening and isinstance(result.__cause__, exceptions.AuthenticationError):
                wrong_passwords += 1
                if wrong_passwords == self._gateways.count:
                    raise result.__cause__
        raise UnavailableError(f"no gateway answered SESSION {args[0]}: {result}") from result

    def _attempts(self, patience_s: float) -> Iterator[tuple[float, int]]:
        """How long to sleep before each attempt, and where to send it, until patience runs out."""
        deadline = time.monotonic() + patience_s
        pause_s, gateway = 0.0, self._gateways.preferred
        while not self._gateways.is_closed:
            yield pause_s, gateway
            gateway = self._pass_over(gateway)
            pause_s = min(max(2 * pause_s, FIRST_PAUSE_S), LONGEST_PAUSE_S)
            if time.monotonic() + pause_s >= deadline:
                return

    def _pass_over(self, gateway: int) -> int:
        following = (gateway + 1) % self._gateways.count
        if self._gateways.preferred == gateway:
            self._gateways.preferred = following
        return following

    def _check_alive(self) -> None:
        if self._pid != os.getpid():
            # Both copies would give the same number to different commands.
            raise SessionEndedError("the session is the parent process's; start one after the fork")
        if self.progress.ended is not None:
            raise SessionEndedError(self.progress.ended)

    def _check_usable(self) -> None:
        self._check_alive()
        if self.progress.in_doubt is not None:
            raise UnresolvedError(self.progress.in_doubt)
        if self.progress.rolled_back_to is not None:
            raise self._rollback(self.progress.rolled_back_to)
        if self._gateways.is_closed:
            raise SessionEndedError("the client is closed")

    def _answered(self, command: Command, reply: list[Any], is_committed: bool) -> Outcome:
        token, result = reply
        issued = self.progress.issued + 1
        committed = issued if is_committed else self.progress.committed
        progress = Progress(token.decode(), issued, committed)
        if isinstance(result, Exception):
            return Outcome(progress, CommandError(text_of(result)))
        result = self._gateways.decode(result)
        # A conversion that fails, as a caller's `score_cast_func` may, leaves the command in doubt.
        # `resolve` then gives the reply unconverted.
        options = self._options
        if options is not None:
            try:
                result = self._gateways.convert(command[0], result, options)
            except (TypeError, ValueError, ArithmeticError):
                self._options = None
                raise
        return Outcome(progress, result)

    def _learn(self, committed: int) -> None:
        self.progress = self.progress._replace(committed=committed)
        self._commands = {n: command for n, command in self._commands.items() if n > committed}

    def _rollback(self, worldline: int) -> RollbackError:
        kept, issued = self.progress.committed, self.progress.issued
        lost = [Operation(n, self._commands.get(n)) for n in range(kept + 1, issued + 1)]
        return RollbackError(worldline, kept, lost)

    def _translate(self, error: Exception) -> Exception:
        if found := _ROLLBACK.match(str(error)):
            worldline, kept, issued = map(int, found.groups())
            self.progress = Progress(self.progress.token, issued, kept, rolled_back_to=worldline)
            return self._rollback(worldline)
        return BadTokenError(str(error)) if _code(error) == "BADTOKEN" else error


def _code(error: Exception) -> str | None:
    """The first word of a gateway's error, or None if no gateway answered."""
    is_reply = isinstance(error, exceptions.ResponseError)
    return text_of(error).partition(" ")[0] if is_reply else None


def _may_do_better(error: Exception) -> bool:
    """Whether another gateway, or a later attempt, may be answered."""
    return isinstance(error, (NotSent, NoAnswer)) or _code(error) in ("TRYAGAIN", "INDOUBT")


@dataclass
class Batch:
    """Calls of many sessions that run together. One assignment frees them all."""

    is_running: bool


class BaseSession(Commands):
    """What a session knows without asking."""

    def __init__(self, gateways: Gateways, patience_s: float):
        self._state = SessionState(gateways, patience_s)
        # The calls under way. A second is refused, since queueing it would let a
        # credit run behind a debit that then failed. Unlike taking and releasing a lock, adding
        # and deleting an entry calls nothing, so a signal's handler cannot run half-way.
        self._calls: dict[Steps[Any], None] = {}
        self._batch = Batch(is_running=False)

    def _count_calls(self) -> int:
        return len(self._calls) + self._batch.is_running

    def _check_alone(self) -> None:
        if self._count_calls() > 1:
            raise TidemarkError(ONE_AT_A_TIME)

    @property
    def token(self) -> str:
        """All that another process needs to `resume` this session. It changes with each call.

        There is none while a command is in flight or in doubt: that raises UnresolvedError.
        """
        return self._state.token()

    @property
    def issued(self) -> int:
        """The number of the last operation that was answered."""
        return self._state.progress.issued

    @property
    def committed(self) -> int:
        """Operations 1..committed are known to be committed. More may be."""
        return self._state.progress.committed

    @property
    def in_doubt(self) -> Command | None:
        """The command that `resolve` would finish. If None, an interrupted call had no effect."""
        return self._state.progress.in_doubt
