"""A token's BLPOP takes a confirmed job, and is then answered with NOPERM. The library says that it did not run, and the job is lost.

Promise: a command that got NOPERM has no effect (P29), and "not run" is said only when it is known (P68).

Trigger: the shard's replies do not reach the consumer's gateway for 4 s, and meanwhile its user loses the right to the queue.
With --control the user keeps that right.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import redis
import tidemark
from rig.case import CONTROL, TMP, finish, need, until
from rig.client import DURABLE, PORT, Client, address, is_refused
from rig.cluster import start_fleet
from rig.network import heal, nft
from rig.slots import key_on
from rig.users import PASSWORD, USERS, write_secret


def call(node: int, *command: object) -> Any:
    return Client(DURABLE, address(node)).many([("AUTH", PASSWORD), command])[1]


write_secret(f"{TMP}/password", PASSWORD)
write_secret(f"{TMP}/peer-secret", "the-peer-secret")
write_secret(USERS, "user game on >secret ~* +@all -@dangerous\n")
fleet = start_fleet(3, 6, password_file=f"{TMP}/password", peer_secret_file=f"{TMP}/peer-secret", acl_file=USERS)
queue = key_on(fleet.shards_on(1)[0], 6, "jobs")
need(call(2, "RPUSH", queue, "job") == 1, "the job was not confirmed")
session = tidemark.Client(f"redis://game:secret@{address(2)}:{PORT}").session()
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr {address(1)} ip daddr {address(2)} drop; }}; }}")
pop = ThreadPoolExecutor().submit(session.execute, "BLPOP", queue, 20)
need(until(lambda: call(0, "LLEN", queue) == 0, 2, 0.05), "the pop was not committed")
if not CONTROL:
    # Node 1 is cut off, and so is named.
    need(call(2, "ACL", "SETUSER", "game", "resetkeys", "~player:*").startswith("ERR the change is made"), "the user was not changed")
time.sleep(4)
heal()
try:
    outcome = pop.result(40)
except redis.ResponseError as refusal:
    outcome = refusal
except tidemark.InDoubtError:
    outcome = "in doubt"
until(lambda: not is_refused(call(0, "LLEN", queue)), 20)
left = call(0, "LRANGE", queue, 0, -1)
finish(isinstance(outcome, redis.ResponseError) and left == [], f"the pop gave '{outcome}', and the queue holds {left}")
