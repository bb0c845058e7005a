# Expected to fail: open bug D713.
"""While a backup reads a shard, each RENAME of a new name makes every later turn of that worker slower, and the backup crawls.

Promise: "No commit waits for it", and "each worker sends its data at --rate (32 MiB/s), or faster" (operations, Backups; P172).
Nothing that a client sends harms another (P48).

Trigger: a backup at the default rate, of 300 MB, while a client writes 100,000 keys a second under fresh names and renames
each into place. Another client's durable INCRs are timed. There is no fault.

With --control the client deletes each key instead.
"""

import statistics
import time

from rig.case import BIN, CONTROL, TMP, finish_timed, in_background, need
from rig.client import DURABLE, FAST, Client
from rig.cluster import Cluster, start
from rig.processes import spawn

MEGABYTES, RATE, PATIENCE = 300, 100_000, 30
cluster = start(Cluster("cluster", "--shards", 1, "--workers", 1))
writer, other, waits = Client(FAST), Client(DURABLE), []
for part in range(MEGABYTES):
    need(writer("MSET", *(word for key in range(100) for word in (f"{{a}}{part}:{key}", "v" * 10000))) == "OK", "the data was refused")


def time_commits() -> None:
    while True:
        began = time.time()
        other("INCR", "counter")
        waits.append(time.time() - began)
        time.sleep(0.001)


def skip_replies() -> None:
    while writer.socket.recv(1 << 20):
        pass


FRESH = "{a}upload:" + "0" * 32
pair = Client.encode(("SET", FRESH, 1)) + Client.encode(("DEL", FRESH) if CONTROL else ("RENAME", FRESH, "{a}current"))
pair = pair.replace(b"0" * 32, b"%032d")
in_background(time_commits)
in_background(skip_replies)
backup, began, sent = spawn([BIN, "backup", f"{TMP}/backup", "--dir", cluster.dir], f"{TMP}/backup.out"), time.time(), 0
while backup.poll() is None and time.time() < began + PATIENCE:
    writer.socket.sendall(b"".join(pair % (number, number) for number in range(sent, sent + 500)))
    sent += 500
    time.sleep(max(0, began + sent / RATE - time.time()))
first, last = (1000 * statistics.median(part) for part in (waits[:20], waits[-20:]))
finish_timed(
    backup.poll() != 0 or last > 50,
    f"the backup {'ended' if backup.poll() == 0 else 'had not ended'} after {time.time() - began:.0f} s, where its rate gives 9; "
    f"a commit took {first:.0f} ms at first and {last:.0f} ms at last",
)
