"""Promise: operations.md, Backups: a backup that succeeds is where its operator asked for it.

Trigger: a URL of a kind that is not supported is given for a path. `backup` then succeeds, and writes a local directory named `gs:`. Every other argument and
setting that takes a path must refuse a URL too. The control gives `backup` a path.
"""

import os
from pathlib import Path

from rig.case import CONTROL, TMP, finish
from rig.cluster import start_up
from rig.processes import tool

URL = "gs://bucket/nightly"

os.chdir(TMP)
cluster = start_up()
if CONTROL:
    finish(cluster.run("backup", "./gs:/bucket")[0] != 0, "a path may have a colon")
status, words = cluster.run("backup", URL)
if status == 0 or os.path.exists("gs:"):
    finish(True, f"backup exits with {status}: {words}")

commands = [f"{it} {URL}" for it in ("backup", "restore", "restore --check", "rewind --from", "bench", "bench-merge", "status --config")]
commands += [f"{it} --dir {URL}" for it in ("up", "status", "accept no-etcd", "bench-cut")]
commands += [f"up --password-file {URL}", f"up --acl-file {URL}", "backup ftp:///tmp/nightly"]
for place, setting in enumerate(("dir", "acl_file", "[[node]]\nid = 0\naddress = '127.0.0.1'\ndata_dir")):
    Path(f"{place}.toml").write_text(f"{setting} = '{URL}'\n")
    commands.append(f"status --config {place}.toml")
taken = [it for it in commands if "URLs are not supported" not in tool(*it.split(), timeout=60)[1]]
finish(bool(taken) or os.path.exists("gs:"), f"of {len(commands)} commands with a URL, these were not refused for it: {taken}")
