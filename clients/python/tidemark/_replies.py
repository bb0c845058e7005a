"""Reads replies from the bytes that a connection has received.

redis-py's parsers do not suit a session. They block on their socket, and they raise some errors
even from inside an array, where a script's `WRONGPASS` is only that command's own error.
"""

import re
from collections.abc import Callable, Iterator
from typing import Any

from redis import exceptions
from redis.connection import DefaultParser
from redis.utils import HIREDIS_AVAILABLE

_INCOMPLETE = object()
_SIMPLE: dict[int, Callable[[bytearray], Any]] = {
    ord("+"): bytes,
    ord(":"): int,
    ord("("): int,
    ord(","): float,
    ord("#"): lambda text: text == b"t",
    ord("_"): lambda _: None,
    ord("-"): lambda text: _as_value(text.decode(errors="replace")),
}
_BULK, _VERBATIM, _MAP = b"$=%"
# A token with an integer or an OK, which is most replies.
_USUAL = re.compile(rb"\*2\r\n\$(\d+)\r\n([^\r]*)\r\n(?::(-?\d+)|\+OK)\r\n")


def text_of(error: Exception) -> str:
    """A reply's error as the gateway wrote it, beginning with its code."""
    return getattr(error, "whole_text", None) or str(error)


def _classified(text: str) -> Exception:
    try:
        error: Exception = DefaultParser.parse_error(text)
    except ValueError:  # A script's MOVED or ASK need not name a slot.
        error = exceptions.ResponseError(text)
    return error


def _as_value(text: str) -> Exception:
    error = _classified(text)
    error = error if isinstance(error, exceptions.ResponseError) else exceptions.ResponseError(text)
    vars(error)["whole_text"] = text
    return error


def _as_key(value: Any) -> Any:
    """A script's map may have a table as a key. That becomes a tuple, of pairs if it is a map."""
    if isinstance(value, dict):
        value = list(value.items())
    return tuple(map(_as_key, value)) if isinstance(value, (list, tuple)) else value


class _Parser:
    """Stands in for `hiredis.Reader`."""

    def __init__(self) -> None:
        self._unread = bytearray()
        # The aggregates that have begun, outermost first: each one's items, full length and type.
        self._open: list[tuple[list[Any], int, int]] = []

    def feed(self, received: bytes) -> None:
        self._unread += received

    def gets(self) -> Any:
        unread = self._unread
        if not self._open and (usual := _USUAL.match(unread)) and int(usual[1]) == len(token := usual[2]):
            reply = [bytes(token), b"OK" if usual[3] is None else int(usual[3])]
            del unread[: usual.end()]
            return reply
        while (end := unread.find(b"\r\n")) >= 0:
            kind, text = unread[0], unread[1:end]
            value: Any
            if kind in _SIMPLE:
                value = _SIMPLE[kind](text)
            elif kind not in b"$=*~%":
                raise ValueError(f"a reply begins with {chr(kind)!r}")
            elif (length := int(text)) < 0:
                value = None
            elif kind in (_BULK, _VERBATIM):
                start, end = end + 2, end + 2 + length
                if len(unread) < end + 2:
                    break
                value = bytes(unread[start + (len("txt:") if kind == _VERBATIM else 0) : end])
            elif length == 0:
                value = {} if kind == _MAP else []
            else:
                self._open.append(([], 2 * length if kind == _MAP else length, kind))
                value = _INCOMPLETE
            del unread[: end + 2]
            if value is not _INCOMPLETE and (whole := self._add(value)) is not _INCOMPLETE:
                return whole
        return _INCOMPLETE

    def _add(self, value: Any) -> Any:
        while self._open:
            items, length, kind = self._open[-1]
            items.append(value)
            if len(items) < length:
                return _INCOMPLETE
            self._open.pop()
            value = dict(zip(map(_as_key, items[::2]), items[1::2], strict=True)) if kind == _MAP else items
        return value


class Replies:
    """Those of one connection."""

    _uses_hiredis = HIREDIS_AVAILABLE

    def __init__(self) -> None:
        self._parser = _Parser()
        if Replies._uses_hiredis:
            import hiredis  # type: ignore[import-not-found,unused-ignore]

            self._parser = hiredis.Reader(protocolError=ValueError, replyError=_as_value, notEnoughData=_INCOMPLETE)

    def read(self, received: bytes) -> Iterator[Any]:
        """Gives the replies that these bytes complete, with errors as values. Raises if the connection is no good."""
        if not received:
            raise exceptions.ConnectionError("the server has closed the connection")
        self._parser.feed(received)
        try:
            while (reply := self._parser.gets()) is not _INCOMPLETE:
                if isinstance(reply, Exception) and isinstance(error := _classified(text_of(reply)), exceptions.ConnectionError):
                    raise error
                yield reply
        except TypeError as unhashable:
            # hiredis has met a map with a table as a key. The retry's reply is read without it.
            Replies._uses_hiredis = False
            raise exceptions.InvalidResponse(str(unhashable)) from unhashable
        except ValueError as malformed:
            raise exceptions.InvalidResponse(str(malformed)) from malformed
