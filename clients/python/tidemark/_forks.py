"""Keeps a forked child from holding its parent's connections open.

A server learns that a client has gone when the last copy of its socket is closed. Until then a
blocked pop goes on waiting, and takes an element that nobody will read.
"""

import os
import socket
from typing import Any
from weakref import WeakKeyDictionary

# A fork that comes while a connection is being set up copies a socket that is not known here yet.
# That connection is made again, but only so often, since a process may fork all the time.
MAX_SET_UPS = 4

_sockets: WeakKeyDictionary[object, Any] = WeakKeyDictionary()
_count = 0


def count() -> int:
    """How often this process has forked."""
    return _count


def keep_from_children(owner: object, its_socket: Any) -> None:
    _sockets[owner] = its_socket


def forget(owner: object) -> None:
    """Under uvloop a closed socket may still give its number, which by then is another file's."""
    _sockets.pop(owner, None)


def _note_fork() -> None:
    global _count
    _count += 1


def _let_go() -> None:
    """Each descriptor stays taken, since the child's copy of its owner may close it later."""
    descriptors = [number for it in list(_sockets.values()) if (number := it.fileno()) >= 0]
    _sockets.clear()
    if descriptors:
        with socket.socket() as unconnected:
            for number in descriptors:
                os.dup2(unconnected.fileno(), number, inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_parent=_note_fork, after_in_child=_let_go)
