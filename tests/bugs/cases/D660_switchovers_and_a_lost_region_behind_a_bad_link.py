"""Behind a store that loses requests and replies, interrupted switchovers lose nothing, and a standby opens after its region's loss.

Promise: one cluster serves, every step of a switchover can be run again or undone, and a standby can be opened without its archive.

Trigger: a proxy fails a seventh of the requests to MinIO, before or after they take effect. Under durable increments, switchovers are
killed at random, and undone or run again. The new cluster and its store are then lost together, and its own standby is opened.

With --control the proxy fails nothing.
"""

import random
import time

from rig.archives import archiving, beside, catches_up, follow
from rig.case import BIN, CONTROL, finish, forbid, in_background, need, say, until
from rig.client import call
from rig.cluster import Fleet
from rig.processes import spawn
from rig.s3 import Proxy, refusal, request, start_minio

is_lost, confirmed = False, 0


def answer(method, target, body, headers):
    fault = -1 if CONTROL else random.randrange(28)
    if is_lost or fault == 0:
        return None
    if fault == 1:
        return refusal(409, "ConditionalRequestConflict") if "if-none-match" in headers else refusal(503, "SlowDown")
    reply = request(method, target, body, headers)
    return {2: None, 3: refusal(500, "InternalError")}.get(fault, reply)


def sell(fleet: Fleet) -> None:
    global confirmed
    client = fleet.client()
    while not isinstance(reply := client("INCR", "sold"), str) or "closed for good" not in reply:
        confirmed = reply if isinstance(reply, int) else confirmed
        time.sleep(0.005)


url = start_minio()
Proxy(answer)
old, new = archiving(Fleet("old", 1, shards=4, archive=url).start()), beside("new", archive=url + "-new")
follow(new, url)
in_background(lambda: sell(old))
for _ in range(4):
    switchover = spawn([BIN, "switchover", "--to", new.config, "--config", old.config])
    time.sleep(random.uniform(0.2, 1))
    switchover.kill()
    say(undone := old.run("switchover", "--undo"))
    if undone[0] != 0:
        break
need(until(lambda: old.run("switchover", "--to", new.config)[0] == 0, 60), "the switchover never succeeded")
kept = int(new.client()("GET", "sold") or 0)
forbid(kept < confirmed, f"{confirmed} sales were confirmed, and the new cluster has {kept}")
forbid(isinstance(call(0, "INCR", "sold"), int), "the old cluster still confirms writes")

last = beside("last", 2)
need(catches_up(new), "the new cluster's archive did not begin")
follow(last, url + "-new")
need(new.client()("SET", "gold", 1) == "OK" and catches_up(new) and catches_up(new), "the write was not archived")
new.kill()
is_lost = True
status, said = last.run("promote", "--archive-is-lost")
values = last.client().many([("GET", "sold"), ("GET", "gold"), ("DBSIZE",)])
finish(values != [str(kept).encode(), b"1", 2], f"promote exits with {status}, and the last cluster has {values}: {said[-200:]}")
