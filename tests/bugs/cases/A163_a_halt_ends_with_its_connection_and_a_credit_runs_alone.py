# Expected to fail: open bug A163.
"""A halt ends with its connection, so default ioredis on the session port sends a credit again without its refused debit.

Promise: before SESSION BEGIN, a client that reconnects unseen makes no gap (P96, P8).
Trigger: 20 players share a client. Each sends a small debit and its credit together, and awaits both. The coordinator is paused until
the session halts, and then the gateway is killed. That is done up to eight times. With --control there is no pause.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, Client, ask
from rig.cluster import start_up
from rig.processes import spawn

APP = """
const client = new (require("ioredis"))(Number(process.argv[1])).on("error", () => {});
let id = 0;
async function play() {
  for (;;) {
    const trade = ++id, [debit, credit] = await Promise.allSettled([client.sadd("debits", trade), client.sadd("credits", trade)]);
    if (debit.reason && !credit.reason) console.log(`the credit of ${trade} was confirmed, and its debit got ${debit.reason.message}`);
  }
}
for (let player = 0; player < 20; player++) play();
"""

cluster = start_up()
[coordinator] = cluster.pids("coordinator")
spawn(["node", "-e", APP, PORT])


def await_trades() -> None:
    need(until(lambda: isinstance(ask("SCARD", "credits", port=DURABLE), int), 30), "the gateway did not come back")
    before = Client(DURABLE)("SCARD", "credits")
    need(until(lambda: Client(DURABLE)("SCARD", "credits") > before + 100, 20), "the client does not trade")


await_trades()
for kills in range(1, 9):
    [gateway] = cluster.pids("gateway")
    if not CONTROL:
        os.kill(coordinator, signal.SIGSTOP)
        time.sleep(4.5)
        os.kill(coordinator, signal.SIGCONT)
    time.sleep(0.5)
    os.kill(gateway, signal.SIGKILL)
    time.sleep(0.5)
    await_trades()
    credits, debits = (set(Client(DURABLE)("SMEMBERS", key)) for key in ("credits", "debits"))
    if credits - debits:
        finish(True, f"after {kills} kills, these credits are committed with no debit: {credits - debits}")
finish(False, f"each of {len(credits)} credits has its debit")
