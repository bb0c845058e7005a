# Expected to fail: open bug D704.
"""On a cluster with the most shards, a few thousand small chains a second stall the workers, so other clients' reads time out with no fault.

Promise: `shards` may be up to 16,384 (configuration). "Nothing that a client sends costs a rollback or harms another client" (P48).

Trigger: plain use. One node has 16,384 shards and two workers. A client sends 8,000 orders, each a `CHAIN ONCE` of two `INCRBY`s,
reads their replies, and does so again, at most every two seconds. A bystander reads one key every 20 ms.

With --control each order is sent as its three plain writes.
"""

import random
import time

from rig.case import CONTROL, finish_timed, in_background, say
from rig.client import chain_of, durable, fast, is_refused
from rig.cluster import start_fleet

fleet, waits, failed_reads = start_fleet(1, 16384, workers=2), [], []


def read():
    bystander = fast()
    while True:
        began, reply = time.time(), bystander("GET", f"state:{random.randrange(1000)}")
        waits.append(time.time() - began)
        failed_reads.extend([reply] * is_refused(reply))
        time.sleep(0.02)


def order(name):
    steps = [("INCRBY", f"gold:{random.randrange(100_000)}", amount) for amount in (-1, 1)]
    return [*steps, ("SETEX", name, 3600, "done")] if CONTROL else [("CHAIN", "ONCE", name, 3600, *chain_of(*steps)[1:])]


in_background(read)
client = durable(0)
for turn in range(8):
    began = time.time()
    replies = client.many([command for number in range(8000) for command in order(f"order:{turn}:{number}")])
    say(f"{sum(map(is_refused, replies))} of {len(replies)} failed, after {time.time() - began:.1f} s; reads took up to {max(waits):.2f} s")
    if failed_reads:
        break
    time.sleep(max(0, began + 2 - time.time()))
finish_timed(failed_reads or max(waits) > 2, f"the bystander waited up to {max(waits):.1f} s for a read, and got {failed_reads[:1] or 'no error'}")
