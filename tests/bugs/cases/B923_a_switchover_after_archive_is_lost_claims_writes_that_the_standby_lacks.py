"""A switchover that is run again after `promote --archive-is-lost` exits with 0, and says that the standby has writes which it lacks.

Promise: the contract on `switchover`, "No committed write is lost", and issue 88, "Exit 0 means all of it".

Trigger: the store goes away as a switchover closes the old cluster. The operator opens the standby with `--archive-is-lost`. When the
store is back, the old cluster's status says to run `switchover` again, and the operator does.

With --control the standby is not opened meanwhile.
"""

import time

from rig.archives import archiving, beside, follow
from rig.case import BIN, CONTROL, TMP, finish, in_background, need, say, until
from rig.client import call
from rig.cluster import Fleet
from rig.processes import spawn
from rig.s3 import Answer, Proxy, refusal, request, start_minio

is_full, is_away, confirmed = False, False, [0]


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    return refusal(403, "AccessDenied") if is_away or (is_full and method == "PUT" and "/data/" in target) else request(method, target, body, headers)


def buy() -> None:
    while isinstance(count := call(0, "INCR", "purchases"), int):
        confirmed[0] = count
        time.sleep(0.01)


url = start_minio()
Proxy(treat)
old, new = archiving(Fleet("old", 1, shards=4, archive=url).start()), beside("standby")
follow(new, url)
in_background(buy)
time.sleep(2)
is_full = True
switchover = spawn([BIN, "switchover", "--to", new.config, "--config", old.config], f"{TMP}/switchover.out")
need(until(lambda: "switchover" in " ".join(old.complaints()), 10), "the old cluster was not closed")
is_away = True
switchover.kill()
if not CONTROL:
    need(new.run("promote", "--archive-is-lost")[0] == 0, "the standby was not opened")
is_full = is_away = False
say(old.shard_problems())
code, said = old.run("switchover", "--to", new.config)
kept = int(new.client()("GET", "purchases") or 0)
finish(code == 0 and kept < confirmed[0], f"switchover exits with {code}: {said.splitlines()[-1]}. Of {confirmed[0]} confirmed purchases, the standby has {kept}")
