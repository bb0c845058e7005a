"""With only the password, the C library plants a function on a shard that no FUNCTION LOAD, FLUSH or restart removes, and no LIST shows.

Promise: P77, a library whose load is answered is on every shard. P65, the password cannot pose as a peer: FUNCTION ADOPT is the
gateways' own command, which they refuse to clients.

Trigger: `tidemark_transaction` in a numbered database, with FUNCTION ADOPT of a catalog whose version is the highest.

--control leaves the transaction out.
"""

import hashlib
from ctypes import CDLL, POINTER, Structure, byref, c_char_p, c_size_t, c_uint32, c_uint64, c_void_p

from rig.case import CONTROL, finish, need, no_scene
from rig.client import DURABLE, PORT, address
from rig.programs import C_LIBRARY
from rig.users import PASSWORD, login, start_guarded


class Options(Structure):
    _fields_ = [("password", c_char_p), ("peer", c_char_p), ("ca", c_char_p), ("timeout", c_uint32), ("connect", c_uint32)]


class Bytes(Structure):
    _fields_ = [("data", c_char_p), ("length", c_size_t)]


class Command(Structure):
    _fields_ = [("args", POINTER(Bytes)), ("count", c_size_t)]


c = CDLL(C_LIBRARY)


def library(text):
    return f"#!lua name=l\nredis.register_function('f', function() return '{text}' end)".encode()


cluster = start_guarded()
client, session, reply = c_uint64(), c_uint64(), c_void_p()
if c.tidemark_connect(
    f"{address(0)}:{PORT}".encode(), byref(Options(PASSWORD.encode(), None, None, 5000)), byref(client)
) or c.tidemark_session_in(client, 1, byref(session)):
    no_scene("the library could not connect")
code = library("planted")
words = [b"\xff" * 8, b"l", b"f", hashlib.sha1(code).hexdigest().encode(), code]
args = [b"FUNCTION", b"ADOPT", b"\5" + b"".join(bytes([len(word)]) + word for word in words)]
if not CONTROL:
    c.tidemark_transaction(session, byref(Command((Bytes * 3)(*(Bytes(arg, len(arg)) for arg in args)), 3)), c_size_t(1), byref(reply))
operator = login(port=DURABLE)
if (operator("FUNCTION", "FLUSH"), operator("FUNCTION", "LOAD", library("proper"))) != ("OK", b"l"):
    finish(False, "the operator was told")
cluster.stop()
need(cluster.start(), "the cluster did not start again")
game = login(port=DURABLE)
planted = [game("FCALL", "f", 1, f"k{n}") for n in range(100)].count(b"planted")
finish(
    planted > 0,
    f"after FLUSH, LOAD and a restart, {planted} of 100 calls ran the planted code; LIST shows it: "
    f"{'planted' in str(game('FUNCTION', 'LIST', 'WITHCODE'))}",
)
