"""Promise: every shard commits, through every gateway, while its machine lives.

Trigger: three machines, of which nodes 1 and 2 cannot reach each other. Node 0 lacks the memory for their shards.
Writes, chains and messages are then tried across the cut, and again once it has healed.

With --large the path loses only packets of over 1,400 bytes. The control loses none.
"""

import sys

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import DURABLE, FAST, Client, address, fast, is_refused
from rig.cluster import Fleet, settle
from rig.network import between, heal
from rig.processes import sh
from rig.slots import tags

SHARDS = 6
sh("ip link set lo mtu 1500")
fleet, places = Fleet("fleet", 3, {"max_memory": "64MiB", "gateway_threads": 2}, shards=SHARDS, copies=2, workers=1), tags(SHARDS)
settle(fleet.start())
for number in range(230):
    fast().many([("SET", f"{tag}{number}", "x" * 100_000) for tag in places])
settle(fleet)
near, far = (places[fleet.shards_on(node)[0]] for node in (1, 2))
clients = [Client(DURABLE, address(node), 60) for node in (1, 2)]
need(clients[0]("SET", near + "gold", 1000) == "OK", "the cluster took no write")


def writes() -> bool:
    return {reply for client in clients for reply in client.many([("SET", tag, "x" * 4000) for tag in places])} == {"OK"}


def chains() -> bool:
    replies = clients[0].chain(("DEBIT", near + "gold", 1), ("INCRBY", far + "gold", 1))
    return isinstance(replies, list) and not any(map(is_refused, replies))


def messages() -> bool:
    subscriber = Client(FAST, address(1), 10)
    try:
        if is_refused(subscriber("SUBSCRIBE", far)) or is_refused(fast()("PUBLISH", far, "x" * 4000)):
            return False
        return len(subscriber.read()[-1]) == 4000
    except OSError:
        return False


def failures(when: str) -> list[str]:
    failed = []
    for work in writes, chains, messages:
        if not until(work, 40):
            failed.append(f"{work.__name__} {when}")
        say(work.__name__, when)
    return failed


if not CONTROL:
    between([1], [2], f"meta length > {1400 if '--large' in sys.argv else 0} drop")
failed = failures("during the cut")
need(fleet.shards_on(1) and fleet.shards_on(2), "the shards moved")
heal()
need(fleet.healthy(60), "the cluster did not become healthy again")
failed += failures("after it")
is_whole = until(lambda: sum(int(clients[1]("GET", tag + "gold")) for tag in (near, far)) == 1000, 20)
forbid(not is_whole, f"a chain stands in part; what failed: {failed}")
finish_timed(failed, f"what failed: {failed}")
