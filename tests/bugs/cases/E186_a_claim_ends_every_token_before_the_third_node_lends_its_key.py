# Expected to fail: open bug E186.
"""Promise: P32, and operations.md: after a change of the peer secret, tokens stay good unless every machine's keys are deleted.

Trigger: three machines are stopped in turn, the coordinator's last, and the secret is changed. Only that machine has lost its file of
keys. They are started in order, and the third is a few seconds late. With --control they are stopped in the opposite order.
"""

from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import durable, is_refused, next_token
from rig.cluster import Fleet, settle

PASSWORD = "p" * 32
secret, password = Path(TMP, "secret"), Path(TMP, "password")
for path, text in (secret, "a" * 32), (password, PASSWORD):
    path.touch(0o600)
    path.write_text(text)
fleet = Fleet("fleet", 3, shards=6, copies=2, peer_secret_file=str(secret), password_file=str(password))
settle(fleet.start())


def session(*words: object) -> object:
    return durable(1).many([("AUTH", PASSWORD), ("SESSION", *words)])[1]


token = next_token(session("DO", session("NEW"), "INCR", "gold"))
first, *rest = (0, 1, 2) if CONTROL else (2, 1, 0)
fleet.stop(first)
until(lambda: fleet.log("witnesses of the store are now"), 10)
for node in rest:
    fleet.stop(node)
secret.write_text("b" * 32)
Path(fleet.dir, "0/run/node-0.keys").unlink()
fleet.start(0, 1)
until(lambda: fleet.log("older tokens will get BADTOKEN"), 8)
settle(fleet.start(2))
reply = session("DO", token, "GET", "gold")
is_bad = str(reply).startswith("BADTOKEN")
need(is_bad or not is_refused(reply), f"the token got {reply}")
finish(is_bad, f"two nodes of three had the former key, and the token got {reply if is_bad else 'its answer'}")
