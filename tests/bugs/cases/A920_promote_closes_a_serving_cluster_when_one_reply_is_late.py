"""`promote` without `--yes` closes a cluster that serves and adds a cut every second, if one reply of the store is held up.

Promise: the contract says that `promote` "refuses without `--yes` while [the old cluster] still adds cuts".

Trigger: the link between `promote` and the store stalls once, for 4.5 s, while a reply is on its way. The old cluster and the follower
have links of their own, which are well.

With --control no reply is held up.
"""

import time

from rig.archives import archiving, beside, follow
from rig.case import CONTROL, finish, in_background, say, until
from rig.client import call
from rig.cluster import Fleet
from rig.s3 import Answer, Proxy, request, start_minio

absent: list[str] = []
stalls: list[str] = []
confirmed = [0]


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    answer = request(method, target, body, headers)
    if answer[0] == 404:
        # The third look for the same entry is that of the watch, and not of a search for the end.
        if absent.count(target) >= 2 and not stalls and not CONTROL:
            stalls.append(target)
            time.sleep(4.5)
        absent.append(target)
    return answer


def buy() -> None:
    while True:
        if isinstance(count := call(0, "INCR", "purchases"), int):
            confirmed[0] = count
        time.sleep(0.02)


url = start_minio()
old, new = archiving(Fleet("old", 1, shards=4, archive=url).start()), beside("standby")
follow(new, url)
in_background(buy)
Proxy(treat)
code, said = new.run("promote")
say(stalls, code, said)
if code != 0:
    finish(False, "promote refused")
until(lambda: "for good" in " ".join(old.complaints()), 20)
kept = int(new.client().many([("GET", "purchases")])[0])
finish(True, f"promote closed a cluster that added cuts, which confirmed {confirmed[0]} purchases; the standby has {kept}")
