"""Sessions for Tidemark, on redis-py. `tidemark.asyncio` has the same for asyncio."""

from ._blocking import Action, Call, Client, Session
from ._errors import (
    BadTokenError,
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

__all__ = [
    "Action",
    "BadTokenError",
    "Call",
    "Client",
    "CommandError",
    "InDoubtError",
    "NeedsRepairError",
    "Operation",
    "RollbackError",
    "Session",
    "SessionEndedError",
    "TidemarkError",
    "UnavailableError",
    "UnresolvedError",
]
