"""Guards against this: a copy of a cluster that starts before the original takes over the original's archive. The original is then refused there for good,
and its standby takes the copy's writes, so a failover loses what the original had committed and archived.

Promise: "A URL holds one history. Another cluster, or a history that has parted from the index, changes nothing there." docs/recovery.md
says only this of running a copy beside the original: "Give it other ports or addresses. The two never talk".

Trigger: a stopped cluster's directory is copied with `cp -a`. The copy is started on other ports, two seconds before the original.
`tidemark up` remembers `--archive`, as a copied config would. A tester then empties the copy.

With --control the copy is started with --no-archive.
"""

import time

from rig.archives import ARCHIVE, archive_of, archiving, beside, catches_up, follow
from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster, start
from rig.disks import copy

original = archiving(start(Cluster("original", "--shards", 4, "--workers", 1, "--archive", ARCHIVE)))
need(ask("SET", "gold:ann", 100, port=DURABLE) == "OK" and catches_up(original), "the write was not archived")
standby = beside("standby")
follow(standby)
original.stop()
staging = Cluster("staging", *["--no-archive"] * CONTROL)
staging.port = PORT + 2000
copy(original.dir, staging.dir)
start(staging)
time.sleep(2)
start(original)
need(ask("FLUSHALL", port=DURABLE + 2000) == ask("SET", "test", 1, port=DURABLE + 2000) == "OK", "the copy does not serve")
time.sleep(4)
need(ask("SET", "gold:bob", 50, port=DURABLE) == "OK", "the original does not serve")
time.sleep(4)
say("the original:", archive_of(original))
say("the copy:", archive_of(staging))
original.kill()
say(standby.run("promote"))
keys = sorted(standby.client()("KEYS", "*"))
finish(keys != [b"gold:ann", b"gold:bob"], f"the original had gold:ann and gold:bob, and its promoted standby has {keys}")
