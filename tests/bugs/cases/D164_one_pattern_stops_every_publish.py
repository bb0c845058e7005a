"""Promise: nothing that a client sends harms another client (P48), and each of the gateway's limits "costs other clients nothing" (P67).

Trigger: no fault. One client, which needs only the right to subscribe, sends one `PSUBSCRIBE` with a pattern of 4 MB, well within the
stated 64 MiB. From then on every other client's `PUBLISH` to a channel of 34 bytes, at any gateway, is refused as too much work. So is
any transaction or script that publishes, and a chain commits its writes without its message. The control's pattern is short.
"""

import time

from rig.case import CONTROL, finish, say
from rig.client import DURABLE, FAST, Client, Err
from rig.cluster import Cluster, start

start(Cluster("a", "--nodes", 2, "--workers", 2, "--shards", 8))
channel = "match:123456:player:7890123:events"
greedy, bystander = Client(FAST, "127.0.0.10"), Client(DURABLE, "127.0.0.11")
answer = greedy("PSUBSCRIBE", "*[" + "#" * (4 if CONTROL else 4_000_000) + "]")
say("the pattern was", "refused" if isinstance(answer, Err) else "accepted")
began = time.time()
outcomes = {
    "PUBLISH": bystander("PUBLISH", channel, "goal"),
    "a transaction": bystander.many([("MULTI",), ("INCR", "goals"), ("PUBLISH", channel, "goal"), ("EXEC",)])[-1],
    "a chain": bystander.chain(("INCR", "goals"), ("PUBLISH", channel, "goal")),
}
say(f"in {time.time() - began:.2f} s:", {name: str(outcome)[:40] for name, outcome in outcomes.items()})
failed = [name for name, outcome in outcomes.items() if "too much work" in str(outcome)]
finish(bool(failed), f"another client's pattern made these too much work: {failed}" if failed else "the other client could publish")
