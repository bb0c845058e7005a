"""Promise: configuration.md: run again on its directory, `up` keeps its password, its file of users and its TLS.

Trigger: a protected cluster is started again without the flag, and serves its data to anyone. Each protection must stay, even if its
file has gone, until it is dropped on purpose. The control repeats the flag.
"""

import os
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need
from rig.client import PORT, Client
from rig.cluster import start_up
from rig.tls import make_authority, make_certificate

PASSWORD, USERS, PKI = f"{TMP}/password", f"{TMP}/users", f"{TMP}/pki"
TLS = "--tls-ca", f"{PKI}/ca.pem", "--tls-cert", f"{PKI}/tidemark.pem", "--tls-key", f"{PKI}/tidemark.key"

Path(PASSWORD).write_text("a-long-secret\n")
Path(USERS).write_text("user ann on >a-long-secret ~* +@all\n")
make_authority(PKI)
make_certificate(PKI)
cluster = start_up()
need(Client(PORT + 5)("SET", "mail", "private") == "OK", "the write failed")
cluster.stop()


def is_open_after(*flags: str) -> bool:
    """Runs `up` with only these flags, and says whether a stranger can read, or a user whom only the default file has."""
    cluster.flags = flags
    need(cluster.start(), f"it did not start with {flags}")
    try:
        return b"private" in Client(PORT + 5).many([("GET", "mail"), ("AUTH", "dismissed", "an-old-secret"), ("GET", "mail")])
    except (OSError, ValueError):
        return False
    finally:
        cluster.stop()


for on, off in [(("--password-file", PASSWORD), "--no-password"), (TLS, "--no-tls"), (("--acl-file", USERS), "--no-acl-file")]:
    if on[0] == "--acl-file":
        # Named users need a password.
        Path(PASSWORD).write_text("a-long-secret\n")
        Path(cluster.dir, "users.acl").write_text("user dismissed on >an-old-secret ~* +@all\n")
        need(is_open_after("--password-file", PASSWORD), "the default file's user cannot read")
    need(not is_open_after(*on), f"{on[0]} keeps nobody out")
    if is_open_after(*(on if CONTROL else ())):
        finish(True, f"run again without {on[0]}, it serves a stranger")
    os.remove(on[-1])
    cluster.flags = ()
    if cluster.start() or off not in Path(cluster.out).read_text():
        finish(True, f"with the file of {on[0]} gone, it says: {Path(cluster.out).read_text()}")
    if not (is_open_after(off) and is_open_after()):
        finish(True, f"{off} does not drop the protection for good")
finish(False, "each protection stays until it is dropped on purpose")
