"""RESP2 and RESP3 on a raw socket, and Redis Cluster's slots."""

import binascii
import socket
import ssl


class Error:
    """An error reply. It is a value, because a command's own error may sit inside an array."""

    def __init__(self, text):
        self.text = text
        self.code = text.split(" ", 1)[0]

    def __eq__(self, other):
        return isinstance(other, Error) and other.text == self.text

    def __repr__(self):
        return f"-{self.text}"


def code(reply):
    return reply.code if isinstance(reply, Error) else None


def slot(key):
    start = key.find("{")
    end = key.find("}", start + 1)
    if start >= 0 and end > start + 1:
        key = key[start + 1 : end]
    return binascii.crc_hqx(key.encode(), 0) % 16384


def key_on(shard, shards, prefix):
    """A key, with a tag, that the contract's formula puts on `shard`."""
    keys = (f"{{{prefix}{n}}}" for n in range(1 << 20))
    return next(key for key in keys if slot(key) * shards // 16384 == shard)


def as_map(reply):
    return dict(zip(reply[::2], reply[1::2])) if isinstance(reply, list) else reply


def trusting(authority):
    """What a TLS client needs, or `None` without an authority."""
    return ssl.create_default_context(cafile=authority) if authority else None


class Connection:
    """Every way in which a connection can break, or time out, is an `OSError`."""

    def __init__(self, address, protocol=2, timeout=15, password=None, tls=None, begins=False):
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="tidemark")
        self.input = self.socket.makefile("rb")
        self.protocol = protocol
        if password and (reply := self.call("AUTH", password)) != "OK":
            raise ValueError(f"AUTH got {reply}")
        if protocol == 3:
            self.call("HELLO", 3)
        if begins:
            self.call("SESSION", "BEGIN")

    def send(self, *commands):
        out = []
        for command in commands:
            out.append(b"*%d\r\n" % len(command))
            for word in command:
                word = str(word).encode("latin-1")
                out.append(b"$%d\r\n%s\r\n" % (len(word), word))
        self.socket.sendall(b"".join(out))

    def read(self):
        line = self.input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = chr(line[0]), line[1:-2].decode("latin-1")
        if self.protocol == 2 and kind not in "+-:$*":
            raise ValueError(f"{line!r} is not RESP2")
        if kind == "+":
            return rest
        if kind == "-":
            return Error(rest)
        if kind == ":":
            return int(rest)
        if kind == ",":
            return float(rest)
        if kind == "_" or rest == "-1":
            return None
        if kind in "$=":
            data = self.input.read(int(rest) + 2)
            if len(data) != int(rest) + 2:
                raise ConnectionError("closed")
            return data[:-2].decode("latin-1")
        if kind in "*~":
            return [self.read() for _ in range(int(rest))]
        if kind == "%":
            return {self.read(): self.read() for _ in range(int(rest))}
        raise ValueError(f"{line!r} is not RESP")

    def call(self, *command):
        self.send(command)
        return self.read()

    def is_closed_by_peer(self):
        try:
            self.read()
        except OSError as error:
            return isinstance(error, ConnectionError)
        return False

    def close(self):
        self.input.close()
        self.socket.close()
