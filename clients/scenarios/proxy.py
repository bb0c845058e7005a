"""Stands between a driver and the cluster, and interferes with requests that hold a marker.

Only `answer` knows a protocol, so it serves gateways and workers alike. A marker is any bytes of a
request, such as its key.
"""

import re
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

# An answer must not overtake the replies to earlier requests. So the server echoes it, in hex.
ECHOED_ANSWER = re.compile(rb"\$\d+\r\nproxy-answer:([0-9a-f]+)\r\n")
REQUEST_START = re.compile(rb"\*\d+\r\n\$")


@dataclass
class Rule:
    marker: bytes
    # Break the connection after this many bytes of the first such request, or of its reply.
    cut_request: int | None = None
    cut_reply: int | None = None
    # Hold every such request, or its reply, for as long as the rule stands.
    hold_request: bool = False
    hold_reply: bool = False
    # Answer every such Redis request with this, in place of the cluster.
    answer: bytes | None = None
    # Leave alone the requests to every other node.
    node: int | None = None
    # And those to every other port.
    port: int | None = None

    matches: int = 0
    # Whether a cut let all of the bytes through first.
    was_whole: bool = False
    has_cut: bool = False
    is_over: threading.Event = field(default_factory=threading.Event)


class Proxy:
    def __init__(self, addresses: list[tuple[str, int]]):
        self._rules: list[Rule] = []
        self._sockets: list[socket.socket] = []
        self.connections = 0
        # Bytes to replace in every reply.
        self.rewrites: dict[bytes, bytes] = {}
        for host, port in addresses:
            listener = socket.create_server((host.replace("127.0.0.", "127.0.1."), port))
            self._sockets.append(listener)
            _spawn(self._accept, listener, (host, port))

    @contextmanager
    def rule(self, marker: str, **action: int | bytes) -> Iterator[Rule]:
        rule = Rule(marker.encode(), **action)
        self._rules = [*self._rules, rule]
        try:
            yield rule
        finally:
            self._rules = [other for other in self._rules if other is not rule]
            rule.is_over.set()

    def close(self) -> None:
        _close(*self._sockets)

    def _accept(self, listener: socket.socket, target: tuple[str, int]) -> None:
        with suppress(OSError):
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(target)
                except OSError:
                    client.close()
                    continue
                self.connections += 1
                self._sockets += (client, server)
                for end in (client, server):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                reply_rules: list[Rule] = []
                node = int(target[0].rpartition(".")[2]) - 10
                _spawn(self._requests, node, target[1], client, server, reply_rules)
                _spawn(self._replies, client, server, reply_rules)

    def _requests(
        self, node: int, port: int, client: socket.socket, server: socket.socket, armed: list[Rule]
    ) -> None:
        with suppress(OSError):
            while data := client.recv(1 << 16):
                rules = (r for r in self._rules if r.node in (None, node) and not r.has_cut)
                rule = next((r for r in rules if r.port in (None, port) and r.marker in data), None)
                if rule is not None:
                    rule.matches += 1
                    if rule.answer is not None:
                        server.sendall(_with_echo(data, rule.marker, rule.answer))
                        continue
                    if rule.hold_request:
                        rule.is_over.wait()
                    if rule.cut_request is not None:
                        _cut(rule, server, data, rule.cut_request)
                        break
                    armed.append(rule)
                server.sendall(data)
        _close(client, server)

    def _replies(self, client: socket.socket, server: socket.socket, armed: list[Rule]) -> None:
        with suppress(OSError):
            while data := server.recv(1 << 16):
                rule = armed.pop() if armed else None
                if rule is not None and rule.cut_reply is not None:
                    _cut(rule, client, data, rule.cut_reply)
                    break
                if rule is not None and rule.hold_reply:
                    rule.is_over.wait()
                for old, new in self.rewrites.items():
                    data = data.replace(old, new)
                client.sendall(ECHOED_ANSWER.sub(lambda echo: bytes.fromhex(echo[1].decode()), data))
        _close(client, server)


def _with_echo(requests: bytes, marker: bytes, answer: bytes) -> bytes:
    """Replaces the last of the requests, which has the marker, with an ECHO of the answer."""
    *_, marked = REQUEST_START.finditer(requests, 0, requests.index(marker))
    text = b"proxy-answer:" + answer.hex().encode()
    return requests[: marked.start()] + b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (len(text), text)


def _cut(rule: Rule, to: socket.socket, data: bytes, length: int) -> None:
    rule.has_cut, rule.was_whole = True, length >= len(data)
    to.sendall(data[:length])


def _spawn(target, *args) -> None:
    threading.Thread(target=target, args=args, daemon=True).start()


def _close(*sockets: socket.socket) -> None:
    for end in sockets:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
        end.close()
