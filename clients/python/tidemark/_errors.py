"""What can go wrong, by what the application should do about it."""

from typing import Any, NamedTuple

Command = tuple[Any, ...]


class Operation(NamedTuple):
    """A command that a shard answered. Its command is None if it ran before a `resume`."""

    number: int
    command: Command | None


class TidemarkError(Exception):
    """The base of this package's errors."""

    def __reduce__(self) -> tuple[Any, ...]:
        # By default, unpickling gives the message to `__init__`, which takes other arguments.
        return _unpickled, (type(self), self.args), self.__dict__


def _unpickled(kind: type[TidemarkError], args: tuple[Any, ...]) -> TidemarkError:
    return kind.__new__(kind, *args)


class CommandError(TidemarkError):
    """The command ran and failed, as with INSUFFICIENT or WRONGTYPE. It took a number."""

    @property
    def code(self) -> str:
        return str(self).partition(" ")[0]


class NeedsRepairError(TidemarkError):
    """A chain's conditions held, and then a command failed on the data. Do not send it again.

    The others ran, and nothing was paid back. In `replies`, a failed command has a CommandError.
    """

    def __init__(self, replies: list[Any]):
        failed = ((n, it) for n, it in enumerate(replies, 1) if isinstance(it, CommandError))
        failures = ", ".join(f"command {place} failed ({error})" for place, error in failed)
        super().__init__(f"{failures}; the rest of the chain ran, and it needs repair")
        self.replies = replies


class RollbackError(TidemarkError):
    """Operations 1..kept are committed, and those in `lost` are undone.

    The call that raised this had no effect. Every call raises it until `acknowledge`.
    """

    def __init__(self, worldline: int, kept: int, lost: list[Operation]):
        super().__init__(f"a rollback kept {kept} operations and lost the {len(lost)} after them")
        self.worldline = worldline
        self.kept = kept
        self.lost = lost


class UnavailableError(TidemarkError):
    """No gateway could serve the call in time. It had no effect, and never will."""


class InDoubtError(TidemarkError):
    """This call's command may or may not have run. The session does nothing else until `resolve`.

    If `is_final`, the cluster no longer takes the token. Nobody can tell, and the session is over.
    """

    def __init__(self, command: Command, is_final: bool = False):
        advice = "can no longer be learnt; start a new session"
        if not is_final:
            advice = "is unknown; call resolve() to learn it"
        super().__init__(f"the fate of {command[0]} {advice}")
        self.command = command
        self.is_final = is_final


class UnresolvedError(TidemarkError):
    """This call was not sent, because an earlier command has no known outcome yet.

    It is not an InDoubtError: `resolve` gives the reply to `earlier`, and not to this call.
    """

    def __init__(self, earlier: Command):
        super().__init__(f"an earlier {earlier[0]} may have run; call resolve() for its outcome")
        self.earlier = earlier


class BadTokenError(TidemarkError):
    """The session has expired or is another cluster's. This call had no effect."""


class SessionEndedError(TidemarkError):
    """The session can do nothing more in this process. This call was not sent."""
