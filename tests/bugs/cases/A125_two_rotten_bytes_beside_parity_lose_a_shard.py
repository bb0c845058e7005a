"""Promise: P1, and the design's "a load mends small damage: a run of 64 bytes in any write", on which the contract relies for one copy.

Trigger: one copy, and 20 confirmed keys. While the cluster is stopped, two adjacent bytes of the log rot: the last of a write's block, and
the first of that write's parity. The shard never loads again.
In the control, the 64 bytes before the parity rot. That is mended.
"""

from pathlib import Path

from rig.case import CONTROL, finish, need, say, until
from rig.client import DURABLE, Client, ask
from rig.cluster import Cluster, start

KEYS, MARK = 20, b"the-tenth-value"
NARROW_PARITY = (6).to_bytes(8, "little") + (128).to_bytes(8, "little")  # its kind, epoch and length

cluster = start(Cluster("c", "--shards", 1, "--workers", 1, "--lease-ms", 3000))
client = Client(DURABLE)
for n in range(KEYS):
    need(client("SET", f"key{n}", MARK if n == 10 else "value") == "OK", "a write failed")
cluster.stop()

path = need(next((path for path in map(Path, cluster.files()) if MARK in path.read_bytes()), None), "no log has the value")
data = path.read_bytes()
parity = data.index(NARROW_PARITY, data.index(MARK))
first, end = (parity - 64, parity) if CONTROL else (parity - 1, parity + 1)
with path.open("r+b") as file:
    file.seek(first)
    file.write(bytes(byte ^ 0x10 for byte in data[first:end]))
say(f"spoilt bytes {first} to {end - 1} of the {len(data)} in {path.name}")

cluster.start(wait=0)


def is_lost():
    return any("No copy has it" in problem for problem in cluster.shard_problems())


need(until(lambda: is_lost() or cluster.healthy(0), 40), "the shard was neither loaded nor called lost")
has_keys = until(lambda: ask("DBSIZE", port=DURABLE) == KEYS, 6)
outcome = "every key is there" if has_keys else f"no key can be read: {cluster.shard_problems()}"
finish(not has_keys and is_lost(), f"after {end - first} bytes rotted, {outcome}")
