# Expected to fail: open bug E719.
"""A CHAIN ONCE of over 10 MB whose name is long is put off for ever, and each attempt gets INDOUBT with no fault.

Promise: a chain may take 16 MiB (P126), and one that gets INDOUBT can be sent again until it has an outcome (P275).

Trigger: a name of 1 MB, and a step that sets 10 MB, on an idle cluster.

With --control the name has 1 kB.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, is_unanswered
from rig.cluster import start_up

start_up()
client, name = Client(DURABLE), "n" * (1000 if CONTROL else 1_000_000)
replies = [client("CHAIN", "ONCE", name, 600, 3, "SET", "document", "v" * 10_000_000) for _ in range(3)]
finish(all(map(is_unanswered, replies)), f"three attempts got {replies}")
