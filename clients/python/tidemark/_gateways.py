"""What the blocking and asyncio connections share: settings, requests, and how a request fails."""

import contextlib
import email.parser  # noqa: F401
import encodings.idna  # noqa: F401
import functools
import inspect
import math
from collections.abc import Callable
from typing import Any, NamedTuple

from redis import ConnectionPool, Redis, exceptions

from ._commands import Conversion
from ._errors import Command
from ._orders import LastMoment
from ._routes import Routes, Worker
from ._tls import SharedTls

# The first connection would import `email.parser` and `encodings.idna`, to read redis-py's version and to encode a
# host's name. A child that another thread forked meanwhile would wait for ever for their locks.

# A gateway's limits on one request.
MAX_REQUEST_BYTES = 64 << 20
MAX_REQUEST_ARGUMENTS = 1 << 20

DATABASES = range(16)
_IMMUTABLE = frozenset([str, bytes, int, float])

# A machine that has lost power breaks no connection. So a server that has owed a reply for this long
# is sent a PING on another connection, and is silent if that is not answered in time either.
SUSPECT_AFTER_S, ASIDE_TIMEOUT_S = 0.25, 1.0
PING = b"*1\r\n$4\r\nPING\r\n"
# It lists the first and last slot of each shard that is out of service. A server that is cut off from
# its cluster answers PING, but gives this TRYAGAIN.
NEEDS_CLUSTER = b"*2\r\n$8\r\nTIDEMARK\r\n$4\r\nDOWN\r\n"

# A gateway, by its number, or a worker.
Server = int | Worker

# redis-py's settings that decide the shape of a typed command's reply.
_REPLY_SETTINGS = ("protocol", "legacy_responses")


class Request(NamedTuple):
    """Bytes to send once, to one server. The result is a reply, or an error as a value."""

    server: Server
    packed: bytes
    # A connection's replies come in order, so these are kept apart from the quick ones.
    may_wait: bool
    # How long its caller can bear a silence, if that may be less than the connection's own timeout.
    timeout_s: float = math.inf
    # Its caller can turn to another server, and so gives this one up as soon as it is silent.
    has_fallback: bool = False
    # The client's own question, which neither holds up nor uses up a connection of the sessions'.
    is_aside: bool = False
    # How long its command may block, beyond any timeout. Such a request has a connection to itself.
    blocks_s: float = 0.0
    # The session's command that it carries, if any.
    command: Command = ()
    # For an order. Ask just before the write, since a connection may have taken long.
    send_by: LastMoment | None = None


def refuse_if_late(requests: list[Request]) -> None:
    if any(it.send_by and it.send_by.has_passed() for it in requests):
        raise exceptions.TimeoutError("an order was not sent within half of its seconds")


def aside(server: Server, packed: bytes = PING) -> Request:
    return Request(server, packed, may_wait=False, timeout_s=ASIDE_TIMEOUT_S, is_aside=True)


class NotSent(Exception):
    """No connection could be set up, so no server has seen the request."""


class NoAnswer(Exception):
    """The request may have reached the server, and its reply will never be read."""


def failure(kind: type[Exception], cause: BaseException) -> Exception:
    error = kind(str(cause) or type(cause).__name__)
    error.__cause__ = cause
    return error


def _greet_worker(set_up: Callable[[Any], Any], connection: Any) -> None:
    """Otherwise a worker would forward what has moved, and the routes would never be put right."""
    set_up(connection)
    connection.send_command("TIDEMARK", "REDIRECT")
    with contextlib.suppress(exceptions.ResponseError):
        connection.read_response()


async def _greet_worker_async(set_up: Callable[[Any], Any], connection: Any) -> None:
    if inspect.isawaitable(setting_up := set_up(connection)):
        await setting_up
    await connection.send_command("TIDEMARK", "REDIRECT")
    with contextlib.suppress(exceptions.ResponseError):
        await connection.read_response()


class Gateways:
    """How to reach each gateway and worker, which to try first, and how values are encoded."""

    def __init__(self, pool_class: Any, urls: tuple[str, ...], options: dict[str, Any], direct: bool):
        if not urls:
            raise ValueError("give at least one gateway's URL")
        # The pools only read the URLs and options. redis-py's own would lend out a connection that
        # an interrupted call left with a reply unread, and its clients send commands again.
        self._pools = [pool_class.from_url(u, **{"socket_timeout": 10.0, **options}) for u in urls]
        # A session stays in the database of the gateway that happened to start it.
        if len({int(it.connection_kwargs.get("db", 0)) for it in self._pools} & {*DATABASES}) > 1:
            raise ValueError("give every gateway's URL the same database")
        self._tls = {pool: SharedTls() for pool in self._pools}
        self._encoder = self._pools[0].get_encoder()
        settings = self._pools[0].connection_kwargs
        shape = {name: settings[name] for name in _REPLY_SETTINGS if name in settings}
        # This client never connects. It knows how replies are converted under these settings.
        self._converters = Redis(connection_pool=ConnectionPool(**shape)).response_callbacks
        # A numbered database is on one shard, whatever its keys, and cluster ports have only 0.
        has_routes = direct and int(settings.get("db", 0)) == 0 and "path" not in settings
        self.routes = Routes(self.encode) if has_routes else None
        self.count = len(urls)
        self.preferred = 0
        self.is_closed = False

    def close(self) -> None:
        self.is_closed = True
        if self.routes:
            self.routes.close()

    def pass_over(self, gateway: int) -> int:
        """Leaves a gateway that has failed, for later calls too, and returns the next."""
        following = (gateway + 1) % self.count
        if self.preferred == gateway:
            self.preferred = following
        return following

    def leave(self, server: Server) -> None:
        """Turns later calls away from a server that has failed."""
        if isinstance(server, int):
            self.pass_over(server)
        else:
            server.note_failure()

    def _pool(self, server: Server) -> Any:
        return self._pools[server if isinstance(server, int) else server.gateway]

    def timeout_s(self, server: Server) -> float | None:
        return self._pool(server).connection_kwargs["socket_timeout"]

    def new_connection(self, server: Server, **overrides: Any) -> Any:
        pool = self._pool(server)
        plain = {"retry": None, "retry_on_timeout": False, "retry_on_error": []}
        options = {**pool.connection_kwargs, **plain, "health_check_interval": 0, **overrides}
        if isinstance(server, Worker):
            is_async = inspect.iscoroutinefunction(pool.connection_class.connect)
            greet = _greet_worker_async if is_async else _greet_worker
            own = options.get("redis_connect_func") or pool.connection_class.on_connect
            options.update(host=server.host, port=server.port, redis_connect_func=functools.partial(greet, own))
        connection = pool.connection_class(**options)
        self._tls[pool].lend_to(connection)
        return connection

    def shorter_timeouts(self, server: Server, timeout_s: float) -> dict[str, float]:
        """The overrides that make a connection give up in that time, if it would not anyway."""
        given = self._pool(server).connection_kwargs
        if timeout_s >= (given["socket_timeout"] or math.inf):
            return {}
        connect_s = min(timeout_s, given.get("socket_connect_timeout") or math.inf)
        return {"socket_timeout": timeout_s, "socket_connect_timeout": connect_s}

    def encode(self, arg: Any) -> bytes:
        """redis-py tries every other type before text and integers, which are the usual ones."""
        if type(arg) is str:
            return arg.encode(self._encoder.encoding, self._encoder.encoding_errors)
        encoded: bytes = b"%d" % arg if type(arg) is int else self._encoder.encode(arg)
        return encoded

    def pack(self, *args: Any) -> bytes:
        parts = [b"$%d\r\n%b\r\n" % (len(it), it) for it in map(self.encode, args)]
        return b"*%d\r\n%b" % (len(args), b"".join(parts))

    def convert(self, reply: Any, conversion: Conversion) -> Any:
        """Makes of a decoded reply what redis-py's method for the command would return."""
        converter = self._converters.get(conversion.name)
        return converter(reply, **conversion.options) if converter else reply

    def decode(self, reply: Any) -> Any:
        """Applies `decode_responses`. A value that is not text stays bytes, so none is lost."""
        if not self._encoder.decode_responses:
            return reply
        if isinstance(reply, (list, tuple)):
            return type(reply)(map(self.decode, reply))
        if isinstance(reply, dict):
            return {self.decode(key): self.decode(value) for key, value in reply.items()}
        try:
            return self._encoder.decode(reply)
        except UnicodeError:
            return reply


def copy_of(command: Command) -> Command:
    """The command with nothing in it that its caller could change afterwards."""
    if not command:
        raise exceptions.DataError("give a command's name")
    if _IMMUTABLE.issuperset(map(type, command)):
        return tuple(command)
    return tuple([bytes(a) if isinstance(a, (bytearray, memoryview)) else a for a in command])
