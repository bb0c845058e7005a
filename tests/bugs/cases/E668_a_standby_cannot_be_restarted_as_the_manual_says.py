"""Guards against this: `tidemark restart` never begins on a standby, so the manual's way to upgrade or to change a setting does not work there.

Promise: P63, and operations.md: "Replace the binary on every node, and run `tidemark restart`". It names no exception for a standby.

Trigger: a sound standby that keeps up is restarted. The command waits for a health that a standby never has.

With --control its source is restarted.
"""

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish_timed
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
follow(new)
code, said = (old if CONTROL else new).run("restart", "--timeout", 20)
finish_timed(code != 0, f"restart exits with {code}: {said.splitlines()[-2:]}")
