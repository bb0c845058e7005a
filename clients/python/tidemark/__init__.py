"""Sessions for Tidemark, on redis-py. `tidemark.asyncio` has the same for asyncio."""

from ._blocking import Client, Session
from ._errors import (
    BadTokenError,
    CommandError,
    InDoubtError,
    Operation,
    RollbackError,
    TidemarkError,
    UnavailableError,
)

__all__ = [
    "BadTokenError",
    "Client",
    "CommandError",
    "InDoubtError",
    "Operation",
    "RollbackError",
    "Session",
    "TidemarkError",
    "UnavailableError",
]
