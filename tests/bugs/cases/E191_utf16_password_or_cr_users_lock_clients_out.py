"""Two ways of saving a file lock clients out of a running node, with no word in its log. Sibling of E165.

Promise: "A second after `.next` is written, both are good. After the `mv`, only the new one is" (P195). A mistake in the users' file "is
logged, and changes nothing" (operations.md, Add named users).

Trigger: the new password is saved as UTF-16 with no byte-order mark. The users' file, which begins with a comment, ends its lines with CR.
In the control both are UTF-8 with CRLF.
"""

import os
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish
from rig.cluster import start_fleet

USERS = "# The game's servers.\nuser game on >secret ~* +@all\n"
os.umask(0o077)
for name, text in ("password", "old\n"), ("secret", "peers\n"), ("users", USERS):
    Path(TMP, name).write_text(text)
fleet = start_fleet(1, 2, password_file="password", peer_secret_file="secret", acl_file="users")
Path(TMP, "users").write_bytes(USERS.replace("\n", "\r\n" if CONTROL else "\r").encode())
Path(TMP, "password.next").write_bytes("new\r\n".encode("utf-8" if CONTROL else "utf-16-le"))
time.sleep(1.5)
os.rename(f"{TMP}/password.next", f"{TMP}/password")
time.sleep(5)
old, new, game = (fleet.client()("AUTH", *words) for words in (["old"], ["new"], ["game", "secret"]))
finish(
    "OK" not in (old, new) or game != "OK",
    f"the old password gets {old[:9]}, the new one {new[:9]} and the user {game[:9]}; the log has {fleet.log('WARN', 'ERROR')}",
)
