"""The session rules of `clients/README.md`, with no I/O, for the blocking and asyncio clients.

Each call is a generator. It yields a Request to send or a number of seconds to sleep, and is given
the result. A signal's handler or a cancellation may abandon it anywhere, so all that must agree is
in one immutable `Progress`, which only ever changes by a single assignment.
"""

import math
import os
import re
import time
from collections.abc import Generator, Iterator
from contextlib import suppress
from copy import deepcopy
from typing import Any, NamedTuple, TypeVar

from redis import exceptions
from redis.client import EMPTY_RESPONSE

from ._commands import Conversion
from ._errors import (
    BadTokenError,
    Command,
    CommandError,
    InDoubtError,
    NeedsRepairError,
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
    Request,
    aside,
    copy_of,
)
from ._orders import LastMoment, last_moment_of
from ._refusals import NEVER_RUNS, NEVER_RUNS_THERE, Refusals, code_of, may_do_better
from ._replies import text_of
from ._routes import LIST_SLOTS, Worker, blocking_time_s

T = TypeVar("T")
Steps = Generator[Request | float, Any, T]

# How many more commands are remembered before a gateway is asked which can be forgotten.
TRIM_EVERY = 256
# It is also asked, at most this often, while the remembered commands take this many bytes.
TRIM_EVERY_S, TRIM_BYTES = 0.25, 64 << 10
# A busy shard doubts a write whose token is over 30 s old, and the retry then takes a commit.
RENEW_AFTER_S = 20.0
# A long wait is made of short ones, so that a dead gateway is noticed.
WAIT_SLICE_S = 1.0
# A gateway may take a second past a wait's time to confirm its figure. After this, it is given up.
WAIT_GRACE_S = 1.5
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.01, 0.5

_LOSS_TO_TELL = "an abandoned action has lost commands; wait for commit to learn which"

_ROLLBACK = re.compile(r"ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+)")


class Unfinished(NamedTuple):
    """What a rollback took from an action, and the action has yet to do again.

    `run` acknowledges a loss for the application, since it means to make that good. The session
    keeps this meanwhile, so that it can still tell of the loss if the action is abandoned.
    """

    worldline: int
    commands: tuple[Command, ...]

    def without(self, redone: Command) -> "Unfinished | None":
        left = list(self.commands)
        if redone in left:
            left.remove(redone)
        return Unfinished(self.worldline, tuple(left)) if left else None


class Progress(NamedTuple):
    token: str = ""
    issued: int = 0
    committed: int = 0
    # Set before a command is sent, and cleared as its outcome is handed to the caller.
    in_doubt: Command | None = None
    # The world-line to acknowledge. Operations committed+1..issued are lost.
    rolled_back_to: int | None = None
    # Why the session is over.
    ended: str | None = None
    # The reply or error of operation `issued`, unless that ran before a resume or a rollback.
    last_result: tuple[Any] | None = None
    unfinished: Unfinished | None = None

    def doubting(self, command: Command) -> "Progress":
        """As `_replace(in_doubt=command)`, in a third of the time."""
        return tuple.__new__(Progress, (*self[:3], command, *self[4:]))


class Outcome(NamedTuple):
    """A command's reply or error, and the session as it will be once the caller has that."""

    progress: Progress
    result: Any
    # For an action's log: a copy of the reply before it was converted.
    raw_reply: Any = None


class SessionState:
    def __init__(self, gateways: Gateways, patience_s: float):
        self.progress = Progress()
        self._gateways = gateways
        self._patience_s = patience_s
        self._pid = os.getpid()
        # The command that the latest call was given, if it was given one.
        self.sending: Command | None = None
        # What was sent and its size, by number. Only those of committed+1..issued mean anything.
        self._commands: dict[int, tuple[Command, int]] = {}
        self._command_bytes = 0
        self._trim_at, self._trimmed_at_s = TRIM_EVERY, time.monotonic()
        # About when the token was made, since every command brings a new one.
        self._used_at_s = time.monotonic()
        # How to convert the reply to the latest command, also if `resolve` gives it.
        self._conversion: Conversion | None = None
        self._keeps_raw_reply = False
        # When the latest command may last be sent, if it is an order.
        self._send_by: LastMoment | None = None
        # The worker of the latest command, which is also the first to be asked about the session.
        self._worker: Worker | None = None
        # How long its calls have waited in batches for other sessions' blocking commands.
        self.held_up_s = 0.0

    @property
    def is_closed(self) -> bool:
        return self._gateways.is_closed

    @property
    def is_too_late(self) -> bool:
        return self._send_by is not None and self._send_by.has_passed()

    def start(self) -> Steps[None]:
        token = yield from self._ask("NEW")
        self.progress = Progress(token.decode())

    def resume(self, token: str | bytes) -> Steps[None]:
        self.progress = Progress(token.decode() if isinstance(token, bytes) else token)
        with suppress(RollbackError):
            yield from self._refresh(self._patience_s)
        # The first call will hear of it again. Until that has raised it, it cannot be acknowledged.
        self.progress = self.progress._replace(rolled_back_to=None)

    def execute(self, command: Command, conversion: Conversion | None, is_action: bool = False, send_by: LastMoment | None = None) -> Steps[Outcome]:
        self._check_usable()
        self._send_by = send_by or last_moment_of(command)
        if self.progress.unfinished and not is_action:
            yield from self.check_ready(self._patience_s)
        if conversion and EMPTY_RESPONSE in conversion.options:  # `mget([])` needs no answer.
            return Outcome(self.progress, conversion.options[EMPTY_RESPONSE])
        self.sending = command = copy_of(command)
        # A gateway would take it for the end of a repeat, and doubt it for ever.
        if isinstance(command[0], (str, bytes)) and command[0].upper() in ("EXEC", b"EXEC"):
            raise exceptions.ResponseError("a session runs only data commands")
        # A generator costs a tenth of a call, so these run only if they have something to do.
        slot = self._route(command)
        if slot is not None and not self._worker:
            yield from self._list_slots(slot)
        if (now_s := time.monotonic()) >= self._used_at_s + RENEW_AFTER_S:
            yield from self._renew()
            now_s = time.monotonic()
        self._used_at_s = now_s
        packed = self._gateways.pack("SESSION", "DO", self.progress.token, *command)
        # What could not be retried must not be tried.
        retry_bytes = len(packed) + len("RETRY") - len("DO")
        if retry_bytes > MAX_REQUEST_BYTES or len(command) + 3 > MAX_REQUEST_ARGUMENTS:
            raise exceptions.ResponseError("the command is too large to send; split it")
        is_heavy = self._command_bytes >= TRIM_BYTES and now_s >= self._trimmed_at_s + TRIM_EVERY_S
        if is_heavy or len(self._commands) >= self._trim_at:
            yield from self._trim()

        before, result, self._conversion = self.progress, None, conversion
        self._keeps_raw_reply = is_action
        self._commands[before.issued + 1] = command, len(packed)
        self._command_bytes += len(packed)
        if self._worker:
            self.progress = before.doubting(command)
            result = yield Request(self._worker, packed, False, math.inf, True, False, 0.0, command, self._send_by)
            if self._is_workers_answer(result):
                return self._answered(command, result, is_committed=False)
            if isinstance(result, NoAnswer) or code_of(result) == "INDOUBT":
                return (yield from self.resolve())
            self.progress = before
            if code_of(result) == "MOVED" and text_of(result).startswith(f"MOVED {slot} "):
                self._gateways.routes.forget(slot)
        refusals, blocks_s = Refusals(self._gateways.count), blocking_time_s(command)
        for pause_s, gateway, has_fallback in self._attempts(self._patience_s, refusals, blocks_s):
            yield pause_s
            if self.is_too_late:
                break
            self.progress = before.doubting(command)
            may_wait = pause_s > 0 or _is_chain(command)
            result = yield Request(gateway, packed, may_wait, has_fallback=has_fallback or blocks_s > 0, blocks_s=blocks_s, command=command, send_by=self._send_by)
            refusals.note_silence(gateway, result)
            if not isinstance(result, Exception):
                return self._answered(command, result, is_committed=False)
            if isinstance(result, NoAnswer) or code_of(result) == "INDOUBT":
                self._gateways.pass_over(gateway)
                return (yield from self.resolve())
            self.progress = before
            if code_of(result) == "BADTOKEN":
                refusals.by_gateway[gateway] = result
            elif not may_do_better(result):
                raise self._translate(result)
        if refusal := refusals.bad_token():
            raise self._translate(refusal)
        raise UnavailableError(f"no shard would run {command[0]}: {result}") from result

    def resolve(self) -> Steps[Outcome]:
        self._check_alive()
        command = self.progress.in_doubt
        if command is None:
            raise TidemarkError("no command is in doubt")
        packed = self._gateways.pack("SESSION", "RETRY", self.progress.token, *command)
        # From here on only an answer to a retry counts. A deferred call that holds an earlier answer
        # can tell, because the session's progress is no longer the object that it left.
        self.progress = self.progress._replace()
        result, refusals, blocks_s = None, Refusals(self._gateways.count), blocking_time_s(command)
        for pause_s, gateway, has_fallback in self._attempts(self._patience_s, refusals, blocks_s):
            yield pause_s
            if self.is_too_late:  # A retry would begin an order that has not run.
                break
            result = yield Request(gateway, packed, may_wait=True, has_fallback=has_fallback or blocks_s > 0, blocks_s=blocks_s, command=command, send_by=self._send_by)
            refusals.note_silence(gateway, result)
            if not isinstance(result, Exception):
                return self._answered(command, result, is_committed=True)
            code = code_of(result)
            if code == "ROLLBACK":
                raise self._translate(result)
            if code and NEVER_RUNS.match(text_of(result)):
                return Outcome(self.progress._replace(in_doubt=None), result)
            # Any other error is about this attempt, and the first may have run all the same.
            if code == "BADTOKEN" or (code and NEVER_RUNS_THERE.match(text_of(result))):
                refusals.by_gateway[gateway] = result
        if (refusal := refusals.bad_token()) or self.is_too_late:
            doubt = InDoubtError(command, is_final=True)
            self.progress = self.progress._replace(ended=str(doubt))
            raise doubt from refusal
        if refusals.are_unanimous():
            return Outcome(self.progress._replace(in_doubt=None), result)
        raise InDoubtError(command) from result

    def deliver(self, outcome: Outcome) -> Any:
        """Ends the doubt. A signal's handler can still raise before the caller has stored the
        result, so the same assignment counts the operation and keeps its result."""
        progress, result, _ = outcome
        is_error = isinstance(result, Exception)
        self.progress = progress
        if is_error:
            raise result
        return result

    def wait_committed(self, timeout_s: float | None, is_action: bool = False) -> Steps[bool]:
        self._check_usable()
        self.sending = None
        deadline = self._clock_s() + (float("inf") if timeout_s is None else timeout_s)
        while self.progress.committed < self.progress.issued:
            left_s = max(0.0, deadline - self._clock_s())
            wait = ("WAIT", round(1000 * min(left_s, WAIT_SLICE_S)), self.progress.token)
            patience_s = min(left_s, self._patience_s)
            try:
                self._learn((yield from self._ask(*wait, patience_s=patience_s, deadline=deadline)))
            except UnavailableError:
                if self._gateways.is_closed:
                    raise
                yield FIRST_PAUSE_S
            if self._clock_s() >= deadline:
                break
        if not is_action:
            self._tell_unfinished()
        return self.progress.committed == self.progress.issued

    def check_ready(self, timeout_s: float | None) -> Steps[None]:
        """Raises whatever the application must hear before the session's next command."""
        self._check_usable()
        if self.progress.unfinished:
            yield from self.wait_committed(timeout_s)
            raise UnavailableError(_LOSS_TO_TELL)

    def drop_unfinished(self) -> bool:
        """For an action that has ended on another course. Does nothing, and says so, if a fault cut that short."""
        is_whole = self.progress.rolled_back_to is None and self.progress.in_doubt is None
        if is_whole:
            self.progress = self.progress._replace(unfinished=None)
        return is_whole

    def acknowledge(self, is_action: bool = False) -> Steps[None]:
        self._check_alive()
        self.sending = None
        worldline, kept = self.progress.rolled_back_to, self.progress.committed
        if worldline is not None:
            lost = tuple(it.command for it in self._rollback(worldline).lost if is_action and it.command)
            token = yield from self._ask("ACK", worldline, self.progress.token)
            self.progress = Progress(token.decode(), kept, kept, unfinished=Unfinished(worldline, lost) if lost else None)

    def token(self) -> str:
        self._check_alive()
        progress = self.progress
        if progress.in_doubt is not None:
            raise UnresolvedError(progress.in_doubt)
        if progress.unfinished:  # No token can carry that loss.
            self._tell_unfinished()
            self._check_usable()
            raise UnavailableError(_LOSS_TO_TELL)
        return progress.token

    def _tell_unfinished(self) -> None:
        """A rollback says that all before its loss is committed, so it is not told until then."""
        progress = self.progress
        if progress.unfinished and progress.committed == progress.issued:
            worldline = progress.rolled_back_to or progress.unfinished.worldline
            self.progress = progress._replace(rolled_back_to=worldline)
            raise self._rollback(worldline)

    def _route(self, command: Command) -> int | None:
        """Chooses the worker to send the command to, if any. Returns the command's slot."""
        routes, self._worker = self._gateways.routes, None
        if routes is None or (slot := routes.slot_for(command)) is None:
            return None
        self._worker = routes.worker_at(slot)
        return slot

    def _list_slots(self, slot: int) -> Steps[None]:
        """Asks who has a slot that no known worker serves, if it is time to."""
        routes = self._gateways.routes
        if routes and (gateway := routes.claim_listing(self._gateways.count)) is not None:
            listing = yield aside(gateway, LIST_SLOTS)
            if isinstance(listing, list):
                routes.learn(listing, gateway)
                self._worker = routes.worker_at(slot)

    def _is_workers_answer(self, result: Any) -> bool:
        """No error of a worker's is believed. It is left to the gateways to say what is wrong."""
        if not isinstance(result, Exception):
            self._worker.note_answer()
            return True
        worker, self._worker = self._worker, None
        # One that is cut off from its cluster gives the last two for ever, and never `MOVED`.
        if code_of(result) in (None, "BADTOKEN", "NOAUTH", "INDOUBT", "TRYAGAIN"):
            worker.note_failure()
        return False

    def _renew(self) -> Steps[None]:
        """Replaces a token that has been idle for long. No command may be in doubt, since the old
        token is what marks its attempts. If this fails, the command finds out why."""
        with suppress(UnavailableError, BadTokenError):
            token = yield from self._ask("ACK", 1, self.progress.token, patience_s=0)
            self.progress = self.progress._replace(token=token.decode())

    def _trim(self) -> Steps[None]:
        """Forgets the commands that are committed."""
        with suppress(UnavailableError):
            yield from self._refresh(patience_s=0)
        self._trim_at, self._trimmed_at_s = len(self._commands) + TRIM_EVERY, time.monotonic()

    def _refresh(self, patience_s: float) -> Steps[None]:
        info = yield from self._ask("INFO", self.progress.token, patience_s=patience_s)
        fields = info if isinstance(info, dict) else dict(zip(info[::2], info[1::2]))
        self.progress = self.progress._replace(issued=fields[b"issued"])
        self._learn(fields[b"committed"])

    def _ask(
        self, *args: Any, patience_s: float | None = None, deadline: float = math.inf
    ) -> Steps[Any]:
        """Sends something that is safe to repeat until a gateway answers. Patience only limits when
        an attempt may start. A wait's `deadline` also ends the one that is under way."""
        packed, result, wrong_passwords = self._gateways.pack("SESSION", *args), None, 0
        # Renewing and trimming have no patience of their own, since a command can do without them.
        is_optional = patience_s == 0 and deadline == math.inf and self._patience_s > 0
        patience_s = self._patience_s if patience_s is None else patience_s
        refusals = Refusals(self._gateways.count)
        if self._worker and self._worker.is_reachable:
            timeout_s = max(0.0, deadline - self._clock_s()) + WAIT_GRACE_S
            result = yield Request(self._worker, packed, True, timeout_s, has_fallback=True)
            if self._is_workers_answer(result):
                return result
        for pause_s, gateway, has_fallback in self._attempts(patience_s, refusals):
            yield pause_s
            if (timeout_s := deadline + WAIT_GRACE_S - self._clock_s()) <= 0:
                break
            result = yield Request(gateway, packed, args[0] != "NEW", timeout_s, has_fallback or is_optional)
            refusals.note_silence(gateway, result)
            if not isinstance(result, Exception):
                return result
            if code_of(result) == "BADTOKEN":
                refusals.by_gateway[gateway] = result
            elif not may_do_better(result):
                raise self._translate(result)
            # Opening a session reports a wrong password at once. Later calls wait for a fix.
            is_opening = args[0] in ("NEW", "INFO")
            if is_opening and isinstance(result.__cause__, exceptions.AuthenticationError):
                wrong_passwords += 1
                if wrong_passwords == self._gateways.count:
                    raise result.__cause__
        if refusal := refusals.bad_token():
            raise self._translate(refusal)
        raise UnavailableError(f"no gateway answered SESSION {args[0]}: {result}") from result

    def _attempts(self, patience_s: float, refusals: Refusals, blocks_s: float = 0) -> Iterator[tuple[float, int, bool]]:
        """How long to sleep before each attempt, where to send it, and whether to leave a gateway
        that is silent, until patience runs out or every gateway has refused. After a gateway's first
        refusal, the next is always asked. Time in which a command may have blocked takes no patience."""
        deadline = self._clock_s() + patience_s
        pause_s, gateway = 0.0, self._gateways.preferred
        while not self._gateways.is_closed:
            refused_before = len(refusals.by_gateway)
            # One that seems silent may only be slow. It is waited for if no other is better, and there is time.
            has_other = len(refusals.silent - {gateway}) < self._gateways.count - 1
            lacks_time = patience_s > 0 and self._clock_s() + (self._gateways.timeout_s(gateway) or math.inf) > deadline
            sent_at = self._clock_s() + pause_s
            yield pause_s, gateway, has_other or lacks_time
            if refusals.was_last_sent:
                deadline += min(blocks_s, max(self._clock_s() - sent_at, 0))
            gateway = self._gateways.pass_over(gateway)
            pause_s = min(max(2 * pause_s, FIRST_PAUSE_S), LONGEST_PAUSE_S)
            is_new_refusal = len(refusals.by_gateway) > refused_before
            is_late = self._clock_s() + pause_s >= deadline
            if refusals.are_unanimous() or (is_late and not is_new_refusal):
                return

    def _clock_s(self) -> float:
        """The clock for patience and timeouts. It stands still while a batch holds the session up."""
        return time.monotonic() - self.held_up_s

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
        token, raw_reply = reply
        issued, unfinished = self.progress.issued + 1, self.progress.unfinished
        committed = issued if is_committed or _is_chain(command) else self.progress.committed
        logged = deepcopy(raw_reply) if self._keeps_raw_reply else None
        try:
            result = self.result_of(command, raw_reply, self._conversion)
        except Exception:
            # A conversion that fails, as a caller's `score_cast_func` may, leaves the command in doubt.
            # `resolve` then gives the reply unconverted.
            self._conversion = None
            raise
        unfinished = unfinished and unfinished.without(command)
        return Outcome(Progress(token.decode(), issued, committed, None, None, None, (result,), unfinished), result, logged)

    def result_of(self, command: Command, reply: Any, conversion: Conversion | None) -> Any:
        """What the caller of a command that ran is given, or the error to raise."""
        if isinstance(reply, Exception):
            return CommandError(text_of(reply))
        result = self._gateways.decode(reply)
        if _is_chain(command) and any(isinstance(it, Exception) for it in result):
            return NeedsRepairError([CommandError(text_of(it)) if isinstance(it, Exception) else it for it in result])
        return result if conversion is None else self._gateways.convert(result, conversion)

    def _learn(self, committed: int) -> None:
        self.progress = self.progress._replace(committed=committed)
        self._commands = {n: sent for n, sent in self._commands.items() if n > committed}
        self._command_bytes = sum(size for _, size in self._commands.values())

    def _rollback(self, worldline: int) -> RollbackError:
        kept, issued = self.progress.committed, self.progress.issued
        commands = {n: command for n, (command, _) in self._commands.items()}
        lost = [Operation(n, commands.get(n)) for n in range(kept + 1, issued + 1)]
        if unfinished := self.progress.unfinished:
            lost += [Operation(*it) for it in enumerate(unfinished.commands, issued + 1)]
        return RollbackError(worldline, kept, lost)

    def _translate(self, error: Exception) -> Exception:
        if found := _ROLLBACK.match(str(error)):
            worldline, kept, issued = map(int, found.groups())
            self.progress = Progress(self.progress.token, issued, kept, rolled_back_to=worldline, unfinished=self.progress.unfinished)
            return self._rollback(worldline)
        return BadTokenError(str(error)) if code_of(error) == "BADTOKEN" else error


def _is_chain(command: Command) -> bool:
    return isinstance(command[0], (str, bytes)) and command[0].upper() in ("CHAIN", b"CHAIN")
