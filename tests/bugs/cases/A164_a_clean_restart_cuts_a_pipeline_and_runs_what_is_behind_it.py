"""A clean restart cuts a long pipeline of default ioredis on the session port, and the command behind it commits.

Promise: before SESSION BEGIN, a client that reconnects unseen makes no gap (P96, P8). A stop leaves a client nothing to repeat (P167).
Trigger: the client sends a pipeline of debits that takes over 5 s, and a credit behind it. Its node is stopped and started.
With --control the credit is the pipeline's last command.
"""

from rig.case import CONTROL, finish_timed, forbid, need, until
from rig.client import DURABLE, FAST, PORT, Client
from rig.cluster import start_up
from rig.processes import spawn
from rig.restarts import Restart
from rig.slots import keys_by_shard

DEBITS = 500_000
APP = """
const [, port, count, where, ...payers] = process.argv, client = new (require("ioredis"))(Number(port)).on("error", () => {});
client.once("ready", () => {
  const debits = client.pipeline();
  for (let debit = 0; debit < count; debit++) debits.decr(payers[debit % payers.length]);
  const calls = where == "within" ? [debits.set("credit", count).exec()] : [debits.exec(), client.set("credit", count)];
  Promise.allSettled(calls).then(() => process.exit());
});
"""

cluster, payers = start_up(), keys_by_shard(4)
app = spawn(["node", "-e", APP, PORT, DEBITS, "within" if CONTROL else "behind", *payers])
need(until(lambda: Client(FAST)("EXISTS", payers[0]) == 1, 60, 0.02), "the pipeline did not begin")
restart = Restart(cluster)
app.wait(90)
debited, credited = -sum(int(Client(DURABLE)("GET", key) or 0) for key in payers), int(Client(DURABLE)("GET", "credit") or 0)
forbid(credited > debited and not restart.ran_out_of_time, f"a credit of {credited} is committed, and {debited} debits")
finish_timed(credited > debited, f"{debited} of {DEBITS} debits are committed, and a credit of {credited}")
