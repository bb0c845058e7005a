"""What the blocking and asyncio sessions share: who may make a call, and what needs none."""

from dataclasses import dataclass
from typing import Any

from ._action import ActionLog
from ._commands import Commands
from ._errors import Command, TidemarkError, UnresolvedError
from ._gateways import Gateways
from ._protocol import SessionState, Steps

ONE_AT_A_TIME = "a session runs one call at a time"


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
        # A `run` is here as its log, from start to end. Each call that it makes has that as its value.
        self._calls: dict[Steps[Any] | ActionLog, ActionLog | None] = {}
        self._batch = Batch(is_running=False)

    def _count_calls(self) -> int:
        return len(self._calls) + self._batch.is_running

    def _check_alone(self, log: ActionLog | None = None) -> None:
        """An action's call does not count the others, which are about to be refused."""
        count = self._count_calls() if log is None else list(self._calls.values()).count(log)
        if count > 1:
            if log is not None:
                log.has_overlapped = True
            raise TidemarkError(ONE_AT_A_TIME)

    def _is_sending_for(self, log: ActionLog) -> bool:
        return log in list(self._calls.values())

    def _check_sender(self, log: ActionLog, sender: object) -> None:
        if log not in self._calls or log.sender is not sender:
            raise TidemarkError("the action has ended, and can send no more commands")

    @property
    def token(self) -> str:
        """All that another process needs to `resume` this session. It changes with each call.

        There is none while a command is in flight or in doubt: that raises UnresolvedError.
        """
        if self._count_calls():
            # Between two attempts a command is not in doubt, but it is about to be sent again.
            command = self._state.progress.in_doubt or self._state.sending
            raise UnresolvedError(command) if command else TidemarkError(ONE_AT_A_TIME)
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
        """The command that `resolve` would finish."""
        return self._state.progress.in_doubt

    def last_result(self) -> Any:
        """Returns or raises again what the command numbered `issued` gave.

        A signal's handler can raise as a call returns, before its caller has stored the result.
        Nothing is then in doubt, and `issued` has gone up.
        """
        if self._state.progress.last_result is None:
            raise TidemarkError("no command has been answered since the last resume or rollback")
        [result] = self._state.progress.last_result
        if isinstance(result, Exception):
            raise result
        return result
