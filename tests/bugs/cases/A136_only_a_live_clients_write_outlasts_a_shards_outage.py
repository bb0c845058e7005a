"""Of three broadcasters whose writes wait for a shard, only the one that is still there has its write run.

Promise: their commands wait out an outage, but time out once there is no sign of their client (clients/stock/README.md).
Trigger: a shard's only node is down. One client's machine dies, and another hangs up behind more input than the gateway reads.
With --pause the gateway is then paused for 5 s too. With --control all three stay.
"""

import signal
import sys
import time
from contextlib import suppress

from rig.case import CONTROL, finish_timed, forbid, need
from rig.client import DURABLE, durable, fast, is_refused, settled
from rig.cluster import start_fleet
from rig.network import nft
from rig.processes import sh, signal_all

fleet = start_fleet(3, 3, etcd=True, copies=1)
clients = {name: durable(0) for name in ("live", "silent", "backlogged")}
ports = {name: client.socket.getsockname()[1] for name, client in clients.items()}
for client in clients.values():
    need(client("PUBLISH", "socket.io#/#", "news") == 0, "a broadcast failed")
fleet.kill(2)
time.sleep(5)
key = next(key for key in map(str, range(100)) if is_refused(fast(0)("SCARD", key)))
for name, client in clients.items():
    client.send(("SADD", key, name))
time.sleep(5)
if not CONTROL:
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {ports['silent']} tcp dport {DURABLE} drop; }}; }}")
    backlogged = clients["backlogged"]
    backlogged.socket.settimeout(1.5)
    with suppress(TimeoutError):
        for _ in range(1600):
            backlogged.send(("SET", f"{{{key}}}job", "x" * 100_000))
    backlogged.file.close()
    backlogged.socket.close()
if "--pause" in sys.argv:
    gateways = fleet.pids(0, "gateway")
    need(bool(gateways), "there is no gateway")
    signal_all(gateways, signal.SIGSTOP)
    clients["live"].send(("SET", f"{{{key}}}news", "x" * 200_000))
    time.sleep(5)
    signal_all(gateways, signal.SIGCONT)
time.sleep(8)
is_kept = bool(sh(f"ss -Htn state established sport = :{DURABLE} dport = :{ports['backlogged']}"))
fleet.start(2)
need(fleet.healthy(60), "the cluster did not recover")
reply = clients["live"].read()
time.sleep(2)
members = settled(0, "SMEMBERS", key)
need(isinstance(members, list), f"the set cannot be read: {members}")
ran = {member.decode() for member in members}
forbid(not CONTROL and ran - {"live"}, f"the writes of these clients ran: {ran}")
finish_timed(
    reply != 1 or ran != (set(clients) if CONTROL else {"live"}),
    f"ran: {ran}; the live client got {reply}; the backlog was kept: {is_kept}",
)
