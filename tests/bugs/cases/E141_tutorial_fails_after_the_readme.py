"""A newcomer who follows the README, and then "the tutorial goes on from here", gets an error at the tutorial's first command.

Promise: each step of the tutorial gives the output shown.
Trigger: README.md's `up` has left ./tidemark-data with 128 shards, and the tutorial asks for 6 in the same directory.

It does so if the tutorial names tidemark-data, or a new or empty directory, before its first command.
With --control the README's step is left out.
"""

import re
import shutil
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish, no_scene, until
from rig.processes import spawn


def up(*flags):
    Path(f"{TMP}/out").write_text("")
    process = spawn([BIN, "up", *flags], cwd=TMP, log=f"{TMP}/out")
    until(lambda: "ready:" in Path(f"{TMP}/out").read_text() or process.poll() is not None, 60)
    lines = Path(f"{TMP}/out").read_text().splitlines()
    process.terminate()
    process.wait(30)
    return next((line for line in lines if line.startswith("ready:")), lines[-1])


preface, flags = re.match(r"(.*?)\$ tidemark up([^\n]*)", Path("docs/tutorial.md").read_text(), re.DOTALL).groups()
if not CONTROL and not up().startswith("ready:"):
    no_scene("the README's cluster did not start")
if re.search("tidemark-data|(new|empty) directory", preface):
    shutil.rmtree(f"{TMP}/tidemark-data", ignore_errors=True)
line = up(*flags.split())
finish(not line.startswith("ready:"), f"the tutorial's first command says: {line}")
