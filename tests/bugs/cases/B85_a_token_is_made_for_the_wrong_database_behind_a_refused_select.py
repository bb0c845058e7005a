"""SESSION NEW behind a refused SELECT gives a token for database 0, whose writes then land there.

Promise: after a refused SELECT "the commands that depend on it do not run". A token keeps the database of its SESSION NEW.

Trigger: a pipeline of SELECT 1 and SESSION NEW on a cluster port, which refuses SELECT. Any other refusal of it will do. No fault.

--control uses the fast port, which accepts the SELECT.
"""

from rig.case import CONTROL, finish
from rig.client import CLUSTER_FAST, DURABLE, FAST, Client, Err, address, answered
from rig.cluster import start_fleet

start_fleet(1, 4)
live = Client(DURABLE, address(0))
live("SET", "gold", 100)
selected, token = Client(FAST if CONTROL else CLUSTER_FAST, address(0)).many([("SELECT", 1), ("SESSION", "NEW")])
if isinstance(token, Err):
    finish(False, f"SESSION NEW got {token}")
Client(FAST, address(0))("SESSION", "DO", token, "SET", "gold", 0)
gold = answered(live("GET", "gold"))
finish(gold != b"100", f"SELECT 1 got '{selected}', SESSION NEW gave a token, and after its SET database 0 holds {gold}, where it held 100")
