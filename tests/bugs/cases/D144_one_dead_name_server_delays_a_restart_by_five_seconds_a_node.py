"""While the first of two name servers is down, a node takes five seconds for each node in the config before it starts anything.

Promise: P20, P15. `status`, `drain` and `backup` wait as long.
Trigger: host names in the config, one lost name server of two, and a node's restart. Every name still resolves.

--control keeps both name servers up.
"""

import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import address, monitor
from rig.names import NamedFleet, NameServer, name_of, replace_file
from rig.servers import Etcd

NODES = 10
names = {name_of(node): address(node) for node in range(NODES)}
first, second = NameServer("127.0.0.53", names), NameServer("127.0.0.54", names)
replace_file("/etc/resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
fleet = NamedFleet("fleet", NODES, shards=NODES, copies=2, etcd=[Etcd().start().url]).start()
need(fleet.healthy(60), "the cluster did not start")
first.is_up, last = CONTROL, NODES - 1
fleet.kill(last)
fleet.start(last)
started = time.time()
is_back = until(lambda: monitor(last, "/health")[0] == 200, 80)
waited = time.time() - started
finish_timed(waited > 30, f"the restarted node of {NODES} was {'' if is_back else 'not '}healthy after {waited:.0f} s")
