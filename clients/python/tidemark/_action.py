"""Several commands that are seen through to their commit, whatever a rollback takes.

After a rollback the caller's code runs again from its start. The commands that survived are not sent
again: each is answered from the log. So the code reaches the first lost command in the state that it
was in before, and goes on from there.

The session tells of a lost command that is not sent again, unless the action has *changed course*: a
command that ran anew was another, or got another reply. With the same replies it would have gone on, so
something has interrupted it.
"""

import asyncio
from copy import deepcopy
from typing import Any, NamedTuple

from redis import RedisError, ResponseError

from ._commands import Conversion
from ._errors import BadTokenError, Command, InDoubtError, RollbackError, TidemarkError, UnavailableError, UnresolvedError
from ._gateways import copy_of
from ._orders import LastMoment, last_moment_of
from ._protocol import Outcome, SessionState, Steps
from ._replies import text_of

PAUSE_S = 0.1
DIVERGED = (
    "the action did not repeat the commands that a rollback had kept; "
    "it must send the same commands whenever it gets the same replies"
)


class Entry(NamedTuple):
    command: Command
    # As the protocol gave it, or the refusal. A copy of a converted reply would not do: that of a
    # set may iterate in another order.
    reply: Any
    # A command that was refused has none.
    number: int | None


def _copy_of_result(result: object) -> object:
    return result if isinstance(result, Exception) else deepcopy(result)


def _comparable(value: Any) -> Any:
    """Errors are equal only as text, which their `repr` may leave out."""
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, (list, tuple)):
        return [_comparable(item) for item in value]
    return ("error", text_of(value)) if isinstance(value, Exception) else repr(value)


class ActionLog:
    def __init__(self, state: SessionState):
        self._state = state
        self._start = 0
        self._entries: list[Entry] = []
        # How many of them this run of the action has reached.
        self._reached = 0
        # Those that a rollback took, and whose places no command has taken yet.
        self._lost: list[Entry] = []
        self._has_changed_course = False
        # By each order's key. A replay gives it no more time.
        self._orders: dict[object, LastMoment] = {}
        # What this run of the action was given. No other may send commands.
        self.sender: object = None
        # Whether one of its calls was refused beside another. A replay might admit that call, so there is none.
        self.has_overlapped = False

    def begin(self) -> Steps[None]:
        """Leaves to the caller whatever the session had to tell before the action."""
        yield from self._state.check_ready(timeout_s=None)
        self._start = self._state.progress.issued

    def execute(self, command: Command, conversion: Conversion | None) -> Steps[Outcome]:
        command, before = copy_of(command), self._state.progress.issued
        if self._reached < len(self._entries):
            logged, reply, number = self._entries[self._reached]
            if logged != command:
                raise ResponseError(DIVERGED)
            result = self._state.result_of(command, deepcopy(reply), conversion) if number else _copy_of_result(reply)
            outcome = Outcome(self._state.progress, result)
        else:
            outcome = yield from self._send(command, conversion)
            number = outcome.progress.issued if outcome.progress.issued > before else None
            self._entries.append(Entry(command, outcome.raw_reply if number else _copy_of_result(outcome.result), number))
            self._has_changed_course |= bool(self._lost) and _comparable(self._lost.pop(0)) != _comparable(self._entries[-1])
        self._reached += 1
        return outcome

    def finish(self, raised: Exception | None) -> Steps[bool]:
        """Ends one run of the action. Returns True once that is committed, or False if a rollback
        has been acknowledged and the action must run again."""
        if self._reached < len(self._entries):
            raise ResponseError(DIVERGED)
        if self._has_changed_course and not isinstance(raised, (TimeoutError, asyncio.TimeoutError)) and self._state.drop_unfinished():
            self._lost, self._has_changed_course = [], False
        try:
            return (yield from self._commit_or_rewind())
        except RollbackError:
            raise
        # These say that the wait had no effect, which is not so of the action.
        except UnresolvedError as error:
            raise InDoubtError(error.earlier) from error
        except (TidemarkError, RedisError) as error:
            ran = [entry.command for entry in self._entries if entry.number]
            if not (ran or self._state.progress.in_doubt):
                raise
            raise InDoubtError(self._state.progress.in_doubt or ran[-1], is_final=True) from error

    def _commit_or_rewind(self) -> Steps[bool]:
        try:
            return (yield from self._state.wait_committed(None, is_action=True))
        except RollbackError as rollback:
            numbers = enumerate((entry.number for entry in self._entries), 1)
            ends = [end for end, number in numbers if number and number <= rollback.kept]
            has_taken_earlier_work = self._start + len(ends) != rollback.kept
            if has_taken_earlier_work or (ends and self.has_overlapped):
                raise
        kept = max(ends, default=0)
        self._entries, self._lost = self._entries[:kept], self._entries[kept:] + self._lost
        self._reached = 0
        while True:
            try:
                yield from self._state.acknowledge(is_action=True)
                return False
            except UnavailableError:
                if self._state.is_closed:
                    raise
                yield PAUSE_S

    def _send(self, command: Command, conversion: Conversion | None) -> Steps[Outcome]:
        if send_by := last_moment_of(command):
            send_by = self._orders.setdefault(command[2], send_by)
        attempt = self._state.execute(command, conversion, True, send_by)
        while True:
            try:
                return (yield from attempt)
            except (RedisError, BadTokenError) as refusal:
                return Outcome(self._state.progress, refusal)
            except UnavailableError as outage:
                if self._state.is_too_late:
                    return Outcome(self._state.progress, outage)
                attempt = self._state.execute(command, conversion, True, send_by)
            except InDoubtError as doubt:
                if doubt.is_final or self._state.is_closed:
                    raise
                attempt = self._state.resolve()
            yield PAUSE_S
