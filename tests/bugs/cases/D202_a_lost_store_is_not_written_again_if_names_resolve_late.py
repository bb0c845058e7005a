# Expected to fail: open bug D202.
"""A coordinator that has lost its store takes its own cluster for another, and nothing is served.

Promise: P20, and recovery.md: "A store that is missing, empty or old is written again from the witnesses".

Trigger: the config has host names. Every machine comes back at a new address, and the coordinator's has an empty disk.
It starts first, before the others' names resolve. With --control they resolve from the start.
"""

import shutil
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.client import address, settled
from rig.cluster import Fleet
from rig.names import name_of, replace_file

WITHOUT_INIT = ["env", "-u", "TIDEMARK_INIT"]
REFUSAL = "has none of this config's nodes"


def publish(count: int, first_machine: int) -> None:
    lines = [f"{address(first_machine + node)} {name_of(node)}\n" for node in range(count)]
    Path(TMP, "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


replace_file("/etc/nsswitch.conf", "hosts: files\n")
replace_file("/etc/hosts", "")
publish(3, first_machine=0)
fleet = Fleet("fleet", 3, {"lease_ms": 2000}, shards=4)
for node, settings in fleet.nodes.items():
    settings["address"] = name_of(node)
need(fleet.start().healthy(60) and settled(0, "SET", "key", 1) == "OK", "the cluster did not start")
fleet.stop()
shutil.rmtree(f"{fleet.dir}/0")

publish(3 if CONTROL else 1, first_machine=10)
fleet.start(0, wrapper=WITHOUT_INIT)
need(until(lambda: "coordinator says" in str(fleet.complaints()), 60), "the coordinator did not start")
publish(3, first_machine=10)
fleet.start(1, 2, wrapper=WITHOUT_INIT)
need(until(lambda: fleet.healthy(0) or fleet.log(REFUSAL), 60), "the cluster neither started nor said why")
is_healthy, complaints = fleet.healthy(30), fleet.complaints()
need(is_healthy or any(REFUSAL in it for it in complaints), f"it waits for something else: {complaints}")
finish_timed(not is_healthy, f"with every node running, status says {complaints or 'healthy'}")
