"""With its default timeout, a busy node-redis commits credits behind debits that it never sent. There is no fault.

Promise: P8, P72. In one session, a credit does not outlive its debit, and the stock page's settings make node-redis one such session.
Trigger: a program calls each debit and its credit together, faster than one session can run them. node-redis 6 drops each call that it
could not write within 5 s, and goes on with the next.

It has the settings that the manual of 0.4.0 gave. --control turns that timeout off.
"""

import json
import os
import subprocess
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need
from rig.client import PORT, address, settled
from rig.cluster import start_fleet
from rig.slots import key_on

PROGRAM = """
const [host, port, ann, bob] = process.argv.slice(2), client = await connect(host, Number(port));
const ran = call => call.then(() => true, () => false), note = "x".repeat(1000);
let open = 0, firstFailed = Infinity, lastCredit = -1;
for (let trade = 0; trade < 70_000 && lastCredit < firstFailed; trade++) {
  open++;
  Promise.all([ran(client.hSet(ann, `${trade}`, note)), ran(client.hSet(bob, `${trade}`, note))]).then(([debit, credit]) => {
    open--;
    if (!debit) firstFailed = Math.min(firstFailed, trade);
    if (credit) lastCredit = Math.max(lastCredit, trade);
  });
  if (trade % 100 == 0) await new Promise(done => setTimeout(done, 10));
}
while (open) await new Promise(done => setTimeout(done, 50));
await client.sendCommand(["SESSION", "WAIT", "3000"]).catch(() => {});
console.log(JSON.stringify([firstFailed, lastCredit]));
process.exit();
"""
settings = """
import { createClient } from "redis";

async function connect(host, port) {
  const client = createClient({ socket: { host, port, reconnectStrategy: false } });
  await client.connect();
  await client.sendCommand(["SESSION", "BEGIN"]);
  return client;
}
"""
if CONTROL:
    settings = settings.replace("createClient({", 'createClient({ commandOptions: { timeout: undefined }, name: "no-resend",')
os.symlink(os.environ["NODE_PATH"], f"{TMP}/node_modules")
Path(TMP, "trades.mjs").write_text(settings + PROGRAM)
fleet = start_fleet(3, 6)
ann, bob = (key_on(fleet.shards_on(node)[0], 6) for node in (1, 2))
done = subprocess.run(["node", f"{TMP}/trades.mjs", address(0), str(PORT), ann, bob], stdout=subprocess.PIPE, timeout=100, check=False)
failed, credit = json.loads(need(done.stdout, "the program failed"))
has_gap = failed is not None and credit >= failed and (settled(0, "HEXISTS", ann, failed), settled(0, "HEXISTS", bob, credit)) == (0, 1)
finish(has_gap, f"the first debit that failed is trade {failed}'s, and the last credit that ran is trade {credit}'s")
