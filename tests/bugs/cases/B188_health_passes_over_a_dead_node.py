"""Once a dead node's shards have moved, another node's page and `/health` say healthy, and `status` does not.

Promise: `/health` "is 200 while the whole cluster is healthy" (monitoring.md). P64.
Trigger: one machine of four is lost. It is then deleted from the config, after which all must say healthy.
"""

import json

from rig.case import finish, finish_timed, need, until
from rig.client import monitor
from rig.cluster import start_fleet

fleet = start_fleet(4, 8, {"lease_ms": 2000})


def verdicts() -> dict[str, bool]:
    return {
        "status": fleet.status()["healthy"],
        "/health": monitor(1, "/health")[0] == 200,
        "the page": json.loads(monitor(1, "/summary.json")[1])["healthy"],
        "the metric": "tidemark_healthy 1" in monitor(0, "/metrics")[1],
    }


def is_mended() -> bool:
    shards = fleet.status()["shards"]
    return bool(shards) and not any(it["problem"] or 3 in it["copies"] for it in shards)


fleet.lose(3)
need(until(is_mended, 90), "the shards did not move")
if until(lambda: any(verdicts().values()), 2):
    finish(True, f"with a node dead, these say whether it is healthy: {verdicts()}")
del fleet.nodes[3]
fleet.write_config()
agree = until(lambda: all(verdicts().values()), 30)
finish_timed(not agree, f"with that node deleted from the config: {verdicts()}")
