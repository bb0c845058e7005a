"""Guards against this: a standby whose `restore --follow` has ended looks just like one that keeps up, and both are told to "run `tidemark restore` again".

Promise: P64. The manual says that this command can end, and must then be run again, but no probe, metric or status says that it has.

Trigger: the follower is killed, and the source goes on for 20 s. The standby's probes, complaints and metrics about itself are compared.

With --control the standby is promoted instead, which does show.
"""

import re
import time

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish, need, say
from rig.client import address, http
from rig.cluster import Fleet


def signs() -> tuple[object, ...]:
    page = f"http://{address(0)}:{new.settings['port'] + 2}"
    metrics = re.findall(r"^tidemark_\w*(?:healthy|standby|restore|archive)\w*.*", http(page + "/metrics")[1], re.MULTILINE)
    return [http(page + path)[0] for path in ("/health", "/ready", "/live")], new.complaints(), metrics


old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
follower = follow(new)
time.sleep(2)
say("while it follows:", before := signs())
need(new.run("promote", "--yes")[0] == 0, "it was not promoted") if CONTROL else follower.kill()
time.sleep(20)
say("20 s later:", after := signs())
finish(before == after, f"the standby's signs are {'the same' if before == after else 'different'}")
