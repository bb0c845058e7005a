"""Promise: after a refused WATCH, the next transaction gets EXECABORT, and EXEC runs only if what was watched still holds (P78).

Trigger: a WATCH of over 1,048,576 keys, whose count and name come in different packets, from a client that does not read WATCH's reply.
Another client then changes the key, and EXEC runs. In the control the count and the name come together.
"""

import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, Client
from rig.cluster import Cluster, start

start(Cluster("a", "--shards", 1, "--workers", 1, "--lease-ms", 3000))
client, other = Client(DURABLE), Client(DURABLE)
client("SET", "stock", 1)
watch = client.encode(["WATCH"] + ["stock"] * (1 << 20))
at = 100 if CONTROL else watch.index(b"$")
client.socket.sendall(watch[:at])
time.sleep(0.3)
client.socket.sendall(watch[at:])
say("WATCH gives", client.read())
need(client("GET", "stock") == b"1" and other("DECR", "stock") == 0, "a command failed")
reply = client.many([("MULTI",), ("DECR", "stock"), ("EXEC",)])[-1]
finish(isinstance(reply, list), f"EXEC gave {reply}, and the stock is {other('GET', 'stock')}")
