"""A clean restart cuts a pipeline of node-redis that is still arriving, and the command behind it commits.

Promise: a client that sends SESSION BEGIN once, and reconnects unseen, makes no gap (P96, P8).
Trigger: over a link of 2 Mbit, the client sends a pipeline of debits and a credit behind it. Its node is stopped and started.
With --control the link has no limit.
"""

from rig.case import CONTROL, finish_timed, forbid, need, until
from rig.client import DURABLE, FAST, PORT, Client
from rig.cluster import start_up
from rig.processes import sh, spawn
from rig.restarts import Restart

DEBITS = 70_000
APP = """
const [, port, count] = process.argv;
require("redis").createClient({ socket: { host: "127.0.0.1", port }, commandOptions: { timeout: undefined } }).on("error", () => {}).connect().then((client) => {
  client.sendCommand(["SESSION", "BEGIN"]);
  const debits = Array.from({ length: count }, () => client.decr("payer"));
  Promise.allSettled([...debits, client.set("credit", count)]).then(() => process.exit());
});
"""

cluster = start_up()
if not CONTROL:
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 2mbit")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {PORT} 0xffff flowid 1:1")
app = spawn(["node", "-e", APP, PORT, DEBITS])
need(until(lambda: Client(FAST)("EXISTS", "payer") == 1, 60, 0.02), "the pipeline did not begin")
restart = Restart(cluster)
app.wait(90)
debited, credited = -int(Client(DURABLE)("GET", "payer")), int(Client(DURABLE)("GET", "credit") or 0)
forbid(credited > debited and not restart.ran_out_of_time, f"a credit of {credited} is committed, and {debited} debits")
finish_timed(credited > debited, f"{debited} of {DEBITS} debits are committed, and a credit of {credited}")
