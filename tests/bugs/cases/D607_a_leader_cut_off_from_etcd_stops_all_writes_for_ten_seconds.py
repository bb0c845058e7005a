# Expected to fail: open bug D607.
"""A leader whose packets to etcd are dropped keeps the lead, and every shard stops for ten seconds, though the standbys reach etcd.

Promise: "A leader that cannot reach etcd gives way to a coordinator that can" (recovery, "etcd is down"), and P62.
Trigger: three nodes, two copies, and etcd on a machine of its own. The path from the leader's machine to etcd drops packets, or with
`--refuse` resets connections. Release 0.3.0 stops for half a second. In the control a standby's path is cut instead.
"""

import sys
import time

from rig.case import CONTROL, finish_timed, need, say
from rig.client import DURABLE, Client, address, attempt
from rig.cluster import settle, start_fleet
from rig.network import nft

fleet = start_fleet(3, 6, etcd=True)
settle(fleet)
leader = fleet.status()["leader"]
client = Client(DURABLE, address((leader + 1) % 3))
need(client("INCR", "gold") == 1, "a write failed")

action, node = "reject with tcp reset" if "--refuse" in sys.argv else "drop", (leader + 2) % 3 if CONTROL else leader
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr {address(node)} tcp dport 2379 {action}; }}; }}")
began = confirmed_at = time.time()
longest, errors = 0.0, 0
while time.time() < began + 14:
    is_confirmed = isinstance(attempt(client, "INCR", "gold"), int)
    longest, errors = max(longest, time.time() - confirmed_at), errors + (not is_confirmed)
    confirmed_at = time.time() if is_confirmed else confirmed_at
    time.sleep(0.02)
for line in fleet.log("leading", "store is not working"):
    say(line[:200])
finish_timed(longest > 5, f"no write was confirmed for {longest:.1f} s, {errors} failed, and the leader went from {leader} to {fleet.status().get('leader')}")
