"""A cluster's addresses, and a client of the Redis protocol that never retries."""

import select
import socket
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import Any

from .case import finish_timed, forbid, no_scene

PORT = 14000
FAST, DURABLE, CLUSTER_FAST, CLUSTER_DURABLE = PORT + 4, PORT + 5, PORT + 6, PORT + 7
WORKER_FAST, WORKER_DURABLE = PORT + 340, PORT + 670

Command = Sequence[object]


def address(node: int) -> str:
    return f"127.0.0.{10 + node}"


class Err(str):
    """An error reply."""


def is_refused(reply: object) -> bool:
    return isinstance(reply, Err)


def is_unanswered(reply: object) -> bool:
    """A timeout, an outage or a broken connection, any of which a stall of the machine can cause."""
    return isinstance(reply, Err) and reply.startswith(("TRYAGAIN", "INDOUBT", "CLUSTERDOWN", "connection:"))


def answered(reply: Any) -> Any:
    """For a reply, or a list of them, on which `finish` turns. No answer ends the case as late, so first `forbid` what is already known."""
    if missing := next(filter(is_unanswered, reply if isinstance(reply, list) else [reply]), None):
        finish_timed(True, f"a command that the verdict needs got {missing}")
    return reply


def is_other(reply: object, expected: object) -> bool:
    """A result, and not the expected one."""
    return not is_refused(reply) and reply != expected


def count_kept(replies: Sequence[object], confirmed: object) -> int:
    """How many reads gave the confirmed value. The rest may be errors, but any other result ends the case as wrong."""
    forbid(any(is_other(reply, confirmed) for reply in replies), f"{confirmed!r} was confirmed, and reads gave {replies}")
    return replies.count(confirmed)


class Client:
    def __init__(self, port: int = PORT, host: str = "127.0.0.1", timeout: float | None = 30, begins: bool = True) -> None:
        self.socket = socket.create_connection((host, port), timeout)
        self.file = self.socket.makefile("rb")
        if begins and port == PORT:
            self("SESSION", "BEGIN")  # To be answered from memory.

    @staticmethod
    def encode(command: Command) -> bytes:
        words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
        return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)

    def send(self, *commands: Command) -> None:
        self.socket.sendall(b"".join(map(self.encode, commands)))

    def read(self) -> Any:
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode()
        if kind == b"-":
            return Err(rest.decode())
        number = int(rest)
        if kind == b":":
            return number
        if number < 0:
            return None
        return self.file.read(number + 2)[:-2] if kind == b"$" else [self.read() for _ in range(number)]

    def __call__(self, *command: object) -> Any:
        self.send(command)
        return self.read()

    def many(self, commands: Sequence[Command]) -> list[Any]:
        self.send(*commands)
        return [self.read() for _ in commands]

    def chain(self, *commands: Command) -> Any:
        return self.many([("MULTI", "CHAIN"), *commands, ("EXEC",)])[-1]

    def commit(self) -> None:
        committed, info = self("SESSION", "WAIT", 20000), self("SESSION", "INFO")
        assert isinstance(info, list) and committed == dict(zip(info[::2], info[1::2]))[b"issued"], (committed, info)

    def commit_shard(self, key: object, ms: int = 5000) -> bool:
        """Whether all that this key's shard has run is committed within that time. It works on any port."""
        token = next_token(self("SESSION", "DO", self("SESSION", "NEW"), "EXISTS", key))
        return bool(self("SESSION", "WAIT", ms, token) == 1)


class PromptClient(Client):
    """For scenes that turn on milliseconds: it sends at once, and can look for a reply without taking it."""

    def __init__(self, node: int, port: int = FAST) -> None:
        super().__init__(port, address(node))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def begin(self, *command: object) -> None:
        self.send(command)

    def has_reply(self, seconds: float) -> bool:
        return bool(select.select([self.socket], [], [], seconds)[0])


def fast(node: int = 0) -> Client:
    return Client(FAST, address(node))


def durable(node: int) -> Client:
    return Client(DURABLE, address(node))


def attempt(client: Client, *command: object) -> Any:
    """Gives a broken connection as an error reply."""
    try:
        return client(*command)
    except OSError as error:
        return Err(f"connection: {error}")


def ask(*command: object, port: int = PORT, host: str = "127.0.0.1") -> Any:
    """The same, on a connection of its own."""
    try:
        return Client(port, host)(*command)
    except OSError as error:
        return Err(f"connection: {error}")


def call(node: int, *command: object) -> Any:
    """Asks on a node's durable port."""
    return ask(*command, port=DURABLE, host=address(node))


def settled(node: int, *command: object, seconds: float = 20) -> Any:
    """Calls again while that gives an error. For commands that may run twice."""
    end = time.time() + seconds
    while is_refused(reply := call(node, *command)) and time.time() < end:
        time.sleep(0.2)
    return reply


def http(url: str, body: bytes | None = None, timeout: float = 5) -> tuple[int | None, str]:
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, timeout)
    except urllib.error.HTTPError as error:
        return error.code, ""
    except OSError:
        return None, ""
    return answer.status, answer.read().decode()


def monitor(node: int, path: str) -> tuple[int | None, str]:
    """The status and body that a node's monitoring port gives."""
    return http(f"http://{address(node)}:{PORT + 2}{path}")


def next_token(reply: Any) -> Any:
    """From a reply to SESSION DO."""
    if not isinstance(reply, list):
        no_scene(f"a session's command got {reply}")
    return reply[0]


def committed_value(node: int, key: str) -> int:
    if not isinstance(reply := settled(node, "GET", key, seconds=40), bytes):
        no_scene(f"{key} cannot be read: {reply}")
    return int(reply)
