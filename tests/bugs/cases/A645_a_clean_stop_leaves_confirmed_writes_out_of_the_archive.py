"""Guards against this: a cluster that is stopped cleanly leaves its last second out of the archive, so a standby that is then promoted lacks confirmed writes.

Promise: P52, "A clean stop loses nothing that was answered", with docs/archive.md: "To fail over, stop the old cluster if you can, and
run `tidemark promote`". Every node exits with 0 and no warning.

Trigger: seven nodes with two copies, so that the leader's lacks some shards, are stopped together under writes. The standby is then
promoted. It is a race with the other nodes' exit, so there are up to five rounds.

With --control there are three nodes, each of which has every shard.
"""

import time

from rig.archives import archiving, beside, follow
from rig.case import CONTROL, TMP, finish, in_background, need, say
from rig.cluster import Fleet
from rig.servers import Etcd
from rig.slots import keys_by_shard

SHARDS = 28
keys, etcd = keys_by_shard(SHARDS), Etcd().start()


def fail_over(name: str) -> tuple[int, int]:
    """How many confirmed writes are lost, and of how many."""
    url, confirmed = f"{TMP}/{name}-archive", [0] * SHARDS
    old = archiving(Fleet(name, 3 if CONTROL else 7, shards=SHARDS, name=name, etcd=[etcd.url], archive=url).start())
    new = beside(f"{name}-standby")
    follow(new, url)

    def write() -> None:
        client = old.client(1)
        while True:
            for index, reply in enumerate(client.many([("INCR", key) for key in keys])):
                confirmed[index] = reply if isinstance(reply, int) else confirmed[index]
            time.sleep(0.01)

    writer, nodes = in_background(write), list(old.running.values())
    time.sleep(2.5)
    old.stop()
    writer.join(20)
    need(all(node.returncode == 0 for node in nodes) and min(confirmed) > 0, "the stop was not clean")
    say("of the archive, the logs say", old.log("the archive"))
    need(new.run("promote")[0] == 0, "the standby was not promoted")
    values = new.client().many([("GET", key) for key in keys])
    new.stop()
    return sum(max(0, count - int(value or 0)) for count, value in zip(confirmed, values)), sum(confirmed)


for attempt in range(1, 6):
    lost, total = fail_over(f"round-{attempt}")
    if lost:
        break
finish(lost, f"in round {attempt}, the promoted standby lacks {lost} of the {total} writes that the durable port had confirmed")
