"""Guards against this: a switchover that may read the archive but not write it closes the old cluster, fails, and cannot be undone, even with --archive-is-lost.

Promise: docs/archive.md, "reopen the old cluster with `--undo`, which works until the standby is promoted".

Trigger: the operator's machine has the archive mounted read-only, which is all that a follower needs. Read-only keys for S3, or a store
that fills up just then, take the same path. The case holds if either cluster serves afterwards.

With --control the mount is writable.
"""

import subprocess

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import BIN, CONTROL, finish, need, say
from rig.client import attempt
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
need(old.client()("SET", "gold", 1) == "OK", "the write failed")
follow(new)
mount = f'mount --bind -o {"rw" if CONTROL else "ro"} {ARCHIVE} {ARCHIVE} && exec "$@"'
for flags in ["--to", new.config], ["--undo"], ["--undo", "--archive-is-lost"]:
    command = ["unshare", "--mount", "sh", "-c", mount, "sh", BIN, "switchover", *flags, "--config", old.config]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(flags[-1], (done.stdout + done.stderr).strip())
    if done.returncode == 0:
        break
replies = [attempt(fleet.client(), "GET", "gold") for fleet in (old, new)]
finish(b"1" not in replies, f"the old cluster and the standby answer {replies}")
