"""One TLS context for many connections.

redis-py 6 and 7 make one for each, and reading the system's authorities takes 30 to 50 ms. Some
hundred connections would together take longer than their timeouts, and all be made again.
"""

import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any

import redis
import redis.asyncio

# After this long the files are read again, since they may have been renewed.
SHARED_FOR_S = 2.0


class SharedTls:
    """For the connections that have one URL's settings."""

    def __init__(self) -> None:
        self._latest: tuple[ssl.SSLContext, float] | None = None
        # By process, since a child may inherit one that is held.
        self._locks: dict[int, threading.Lock] = {}

    def lend_to(self, connection: Any) -> None:
        """Leaves alone an application's own class, and checks of revocation."""
        if type(connection) is redis.asyncio.SSLConnection:
            settings = connection.ssl_context
            settings.context = self._context(settings.get)
        elif type(connection) is redis.SSLConnection and not (connection.ssl_validate_ocsp or connection.ssl_validate_ocsp_stapled):
            context, host = self._context(lambda: _context_of(connection)), connection.host
            vars(connection)["_wrap_socket_with_ssl"] = lambda plain: context.wrap_socket(plain, server_hostname=host)

    def _context(self, make: Callable[[], ssl.SSLContext]) -> ssl.SSLContext:
        with self._locks.setdefault(os.getpid(), threading.Lock()):
            if self._latest is None or time.monotonic() >= self._latest[1] + SHARED_FOR_S:
                try:
                    self._latest = make(), time.monotonic()
                except OSError as error:
                    raise redis.ConnectionError(f"cannot load the files for TLS: {error}") from error
            return self._latest[0]


def _context_of(connection: Any) -> ssl.SSLContext:
    """The blocking redis-py makes one only to wrap a socket."""
    with socket.socket() as unconnected, connection._wrap_socket_with_ssl(unconnected) as wrapped:
        context: ssl.SSLContext = wrapped.context
    return context
