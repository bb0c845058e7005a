"""Sessions for Tidemark, on redis-py. `tidemark.asyncio` has the same for asyncio."""

from ._blocking import Call, Client, Session
from ._errors import (
    BadTokenError,
    CommandError,
    InDoubtError,
    Operation,
    RollbackError,
    SessionEndedError,
    TidemarkError,
    UnavailableError,
    UnresolvedError,
)

__all__ = [
    "BadTokenError",
    "Call",
    "Client",
    "CommandError",
    "InDoubtError",
    "Operation",
    "RollbackError",
    "Session",
    "SessionEndedError",
    "TidemarkError",
    "UnavailableError",
    "UnresolvedError",
]
