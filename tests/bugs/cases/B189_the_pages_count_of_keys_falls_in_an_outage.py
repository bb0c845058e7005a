"""While shards are out of service, the page and `status` count only the other shards' keys.

Promise: a figure is true, or it is left out (monitoring.md).
Trigger: a machine that has the only copy of some shards is lost.
"""

import json
import time
from typing import Any

from rig.case import finish, need, until
from rig.client import monitor
from rig.cluster import start_fleet

KEYS = 300
fleet = start_fleet(3, 6, {"lease_ms": 2000}, copies=1)


def page() -> Any:
    return json.loads(monitor(0, "/summary.json")[1])["cluster"] or {"keys": None, "serving": None, "worldline": 0}


need(fleet.client().many([("SET", f"gold:{i}", i) for i in range(KEYS)]) == ["OK"] * KEYS, "the keys were not written")
need(until(lambda: page()["keys"] == KEYS, 30), "the page did not count them")
fleet.lose(2)
need(until(lambda: page()["worldline"] > 1, 60), "there was no rollback")
counts = set()
for _ in range(10):
    counts.add(page()["keys"])
    time.sleep(0.3)
headline = fleet.run("status")[1].splitlines()[1]
is_headline_false = headline.split()[0].isdigit() and not headline.startswith(f"{KEYS} keys")
finish(counts - {KEYS, None} or is_headline_false, f"of {KEYS} keys, the page counts {counts}, and status says: {headline}")
