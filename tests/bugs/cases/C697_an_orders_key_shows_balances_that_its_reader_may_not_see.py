# Expected to fail: open bug C697.
"""A user that may read only orders learns both players' balances from the outcome of their trade.

Promise: a user sees nothing beyond its rules. No page says that an outcome holds the values of other keys.
Trigger: the trade is a CHAIN ONCE. With --control it is a CHAIN whose last step sets the order's key.
"""

from rig.case import CONTROL, finish, need
from rig.client import answered
from rig.users import login, start_guarded

STEPS = [3, "DEBIT", "gold:ann", 30, 3, "INCRBY", "gold:bob", 30]

start_guarded("user support on >secret %R~order:* +get")
shop, support = login(), login("support", "secret")
shop.many([("SET", "gold:ann", 987654351), ("SET", "gold:bob", 123456759)])
answered(shop("CHAIN", *STEPS, 3, "SET", "order:77", "paid") if CONTROL else shop("CHAIN", "ONCE", "order:77", 3600, *STEPS))
need(support("GET", "gold:ann").startswith("NOPERM"), "the user may read the gold")
order = support("GET", "order:77")
finish(isinstance(order, bytes) and (b"987654321" in order or b"123456789" in order), f"the order reads {order!r}")
