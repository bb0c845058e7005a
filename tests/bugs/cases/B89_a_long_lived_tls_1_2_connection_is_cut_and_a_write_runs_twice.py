"""With no fault, a TLS 1.2 connection is cut at its 16,777,216th record, its reply is dropped, and redis-py runs that INCR twice.

Promise: P37, P38; P67, since docs/clients.md lists no such limit.
Trigger: plain use by a client that speaks TLS 1.2 with AES-GCM. A connection that gets 20,000 replies a second meets it
every 14 minutes, and one that gets 200 every day.

It needs redis-py, and ten minutes or more: large reads use up the records first. --control uses TLS 1.3.
If the first INCR to go wrong took a whole timeout, in a stall of the machine, there is no verdict.
"""

import ssl
import time

import redis
from rig.case import CONTROL, finish, need, no_scene, say
from rig.client import DURABLE, Client, address
from rig.no_fault import OP_TIMEOUT, NoFault
from rig.tls import TlsFleet, make_authority, make_certificate

LIMIT, INCRS, PONG = 1 << 24, 3000, b"+PONG\r\n"
fleet = TlsFleet("fleet", 1, shards=1)
make_authority(fleet.pki)
make_certificate(fleet.pki)
need(fleet.start().healthy(), "the cluster did not start")


class Connection(redis.Connection):
    def _connect(self):
        context = ssl.create_default_context(cafile=f"{fleet.pki}/ca.pem")
        context.verify_flags = ssl.VERIFY_DEFAULT
        if not CONTROL:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
        opened.append(context.wrap_socket(super()._connect(), server_hostname="tidemark"))
        return opened[-1]


opened, client = [], redis.Redis(address(0), DURABLE)
client.connection_pool.connection_class = Connection
client.set("large", b"x" * 1000000)
link, buffer, records = opened[0], bytearray(1 << 14), 0
say(link.version(), link.cipher()[0])
usual_timeout = link.gettimeout()
link.settimeout(120)
while records < LIMIT - INCRS // 2:
    # Only their records matter, so a read that a stall has failed need not end the scene.
    link.sendall(Client.encode(["GET", "large"]) * 8 + Client.encode(["PING"]))
    tail = b""
    while not tail.endswith(PONG):
        count = link.recv_into(buffer)  # one record at most
        if not count:
            no_scene(f"the connection ended after {records} records")
        tail, records = tail[-len(PONG) :] + buffer[max(0, count - len(PONG)) : count], records + 1
link.settimeout(usual_timeout)
errors, wrong, no_fault = 0, [], NoFault(fleet.processes(0))
for number in range(1, INCRS + 1):
    began = time.monotonic()
    try:
        reply = client.incr("gold")
    except redis.RedisError:
        reply, errors = None, errors + 1
    if reply != number:
        wrong.append((time.monotonic(), time.monotonic() - began))
no_fault.stop()
for failed_at, took in wrong[:1]:
    if took >= OP_TIMEOUT:
        no_fault.need_before(failed_at, took, slack=OP_TIMEOUT)
gold = int(client.get("gold"))
finish(gold != INCRS or errors > 0, f"{INCRS} durable INCRs gave {gold}, with {errors} errors, over {len(opened)} connections")
