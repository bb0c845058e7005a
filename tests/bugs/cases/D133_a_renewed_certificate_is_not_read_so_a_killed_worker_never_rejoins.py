"""A certificate that was renewed in time is never read. Once the old one expires, a killed worker costs a rollback and never rejoins.

Promise: P50, P20; P64 as well, since `status`, /health and /metrics say that the serving cluster has no leader.
Trigger: the guide's certificate, which lasts 365 days. It is renewed in place by the same command and authority, as
certbot or cert-manager would. No document, warning or metric says that it runs out, or that a restart is needed.

--new-authority repeats the whole of the guide's step 1 instead, with nothing expired, and kills the worker before step 2.
--one-copy has one copy, so the worker's shards stay out of service.
It needs faketime, to make a certificate that is nearly a year old. --control renews one that has most of its year left.
"""

import os
import signal
import time

from rig.case import CONTROL, finish_timed, need, no_scene, say, sys
from rig.client import DURABLE, address, monitor
from rig.servers import Etcd
from rig.slots import key_on
from rig.tls import TlsClient, TlsFleet, make_authority, make_certificate

SHARDS, SECONDS_LEFT, is_new_authority = 6, 12, "--new-authority" in sys.argv
fleet = TlsFleet("fleet", 3, shards=SHARDS, copies=2 - ("--one-copy" in sys.argv), etcd=[Etcd().start().url])
make_authority(fleet.pki)
make_certificate(fleet.pki, None if CONTROL or is_new_authority else SECONDS_LEFT)
expiry = time.time() + SECONDS_LEFT
need(fleet.start().healthy(SECONDS_LEFT - 3), "the cluster did not start in time")


def confirmed(node):
    try:
        replies = TlsClient(DURABLE, address(node), 10).many([("INCR", key_on(shard, SHARDS)) for shard in range(SHARDS)])
    except OSError:
        return 0
    return sum(isinstance(reply, int) for reply in replies)


if [confirmed(node) for node in range(3)] != [SHARDS] * 3:
    no_scene("it did not serve")
if is_new_authority and not CONTROL:
    make_authority(fleet.pki)
make_certificate(fleet.pki)
if time.time() > expiry - 3:
    no_scene("the renewal came too late")
time.sleep(expiry + 2 - time.time())
before = fleet.status()
say(f"{confirmed(0)} shards confirm writes; /health gives {monitor(0, '/health')[0]};", before["problems"])
os.kill(fleet.pids(1, "worker")[0], signal.SIGKILL)
time.sleep(1)
is_healthy, rollbacks = fleet.healthy(31), len(fleet.log("rolling back, because"))
finish_timed(
    not is_healthy or rollbacks > 0,
    f"after one worker was killed: {rollbacks} rollbacks, healthy = {is_healthy} within 30 s, and the gateways confirm "
    f"writes on {[confirmed(node) for node in range(3)]} of {SHARDS} shards; before the kill, healthy = {before['healthy']}",
)
