# Expected to fail: open bug D192.
"""Promise: recovery.md, Rewind: "With two copies, delete from the config any machine that is gone for good", rewind, and start every node.

Trigger: two of three machines are gone for good. The operator deletes them, rewinds from the third's record, and then adds two new nodes.
The cluster waits for the deleted ones.
In the control the new nodes are in the config before the rewind.
"""

from rig.case import CONTROL, finish_timed, forbid, need
from rig.client import address, is_other, settled
from rig.cluster import Fleet, settle

fleet = Fleet("fleet", 3, {"lease_ms": 2000}, shards=6).start()
settle(fleet)
need(settled(0, "SET", "key", "saved") == "OK", "a write failed")
settle(fleet)
fleet.kill()
replacements = {node: {"address": address(node)} for node in (3, 4)}
fleet.nodes = {2: {"address": address(2), "coordinator": True}} | (replacements if CONTROL else {})
fleet.write_config()
need(fleet.run("rewind", "--yes", "--from", fleet.data_dir(2))[0] == 0, "the rewind was refused")
fleet.nodes |= replacements
fleet.start()
value = settled(2, "GET", "key", seconds=30)
forbid(is_other(value, b"saved"), f"after the rewind the key reads as {value}")
need(value == b"saved" or "node 0 has not answered" in str(fleet.complaints()), "it waits for something else")
finish_timed(value != b"saved", f"after the rewind the key reads as {value}, and status says {fleet.complaints()[:1]}")
