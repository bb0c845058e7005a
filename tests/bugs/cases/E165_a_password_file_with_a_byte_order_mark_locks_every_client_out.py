"""A password file that was saved with a byte-order mark, as Notepad and PowerShell may, locks every client out with no word in the log.

Promise: "A second after `.next` is written, both are good. After the `mv`, only the new one is."

Trigger: "Change the password" as written, with such a file. After the `mv` neither password is good. The config and the users' file
accept the mark, and this file accepts CRLF. A trailing space does the same.

With --control the file has CRLF and no mark.
"""

import os
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need
from rig.cluster import Fleet

for name, text in ("password", "old"), ("secret", "peers"):
    Path(f"{TMP}/{name}").write_text(text + "\n")
fleet = Fleet("cluster", 1, shards=2, password_file="password", peer_secret_file="secret").start()
need(fleet.healthy(), "the cluster did not start")
Path(TMP, "password.next").write_bytes((b"" if CONTROL else b"\xef\xbb\xbf") + b"new\r\n")
time.sleep(1.5)
os.rename(f"{TMP}/password.next", f"{TMP}/password")
time.sleep(1.5)
old, new = (fleet.client()("AUTH", word) for word in ("old", "new"))
finish("OK" not in (old, new), f"the old password gets {old[:9]}, and the new one {new[:9]}")
