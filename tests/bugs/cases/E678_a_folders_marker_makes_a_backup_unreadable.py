"""Guards against this: a sound backup on S3 cannot be checked or restored once its folder has a marker, and no backup goes into a folder that was made beforehand.

Promise: `restore --check` "reads and decodes every byte" of a backup at `s3://bucket/prefix`. The error names only a temporary directory.

Trigger: the empty object `prefix/`, which is how S3's console, and tools that copy folders, make a folder.

With --control there is none.
"""

from rig.archives import beside
from rig.case import CONTROL, finish, need, say
from rig.processes import tool
from rig.s3 import fill, request, start_minio

start_minio()
fleet = beside("cluster")
fill(fleet, 1)
need(fleet.run("backup", "s3://game/monday")[0] == 0, "the backup failed")
for folder in [] if CONTROL else ["monday", "tuesday"]:
    need(request("PUT", f"/game/{folder}/")[0] == 200, "no folder was made")
taken, checked = fleet.run("backup", "s3://game/tuesday"), tool("restore", "s3://game/monday", "--check")
say(f"a backup into the empty folder: {taken}")
finish(taken[0] != 0 or checked[0] != 0, f"the check of the sound backup: {checked}")
