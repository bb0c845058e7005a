"""While one machine's shards are down, an asyncio or TypeScript service's calls to sound shards are late too.

Promise: a session waits only for the shards that it uses, and "any number of sessions may share a client".

Trigger: one copy, and one machine of three is lost. Each service goes by the gateways, and makes about 200 reads a second, each in a new
session. One in five is for a dead shard, and blocks a shared connection for op_timeout_ms. A read is late after a second.

Control: the reads for the dead shard go through a client of their own.
"""

import asyncio
import subprocess
import time
from contextlib import suppress

import tidemark.asyncio
from rig.case import CONTROL, finish_timed, need
from rig.client import PORT, address, is_refused, settled
from rig.cluster import start_fleet
from rig.programs import javascript
from rig.slots import keys_by_shard

URLS = [f"redis://{address(node)}:{PORT}" for node in (0, 1)]
WARM_UP, CALLS = 800, 1400
SOURCE = """
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "./ts/dist/index.js";
const [apart, warmUp, calls, sound, dead, ...urls] = process.argv.slice(2);
const client = new Client(urls, { direct: false });
const other = apart === "True" ? new Client(urls, { direct: false }) : client;
const read = (via, key) => Promise.race([via.session().then((it) => it.exists(key)).then(() => true, () => false), sleep(1000, false)]);
const reads = [];
for (let call = 0; call < calls; call++, await sleep(5)) {
  const isPrompt = call % 5 ? read(client, sound) : read(other, dead);
  if (call % 5 && call >= warmUp) reads.push(isPrompt);
}
console.log((await Promise.all(reads)).filter((isPrompt) => !isPrompt).length / reads.length);
process.exit();
"""


async def read(client: tidemark.asyncio.Client, key: str) -> bool:
    with suppress(TimeoutError, tidemark.TidemarkError):
        async with asyncio.timeout(1):
            await (await client.session()).exists(key)
            return True
    return False


async def share_of_late_reads() -> float:
    client = tidemark.asyncio.Client(*URLS, direct=False)
    other, reads = tidemark.asyncio.Client(*URLS, direct=False) if CONTROL else client, []
    for call in range(CALLS):
        reads.append(asyncio.create_task(read(client, sound) if call % 5 else read(other, dead)))
        await asyncio.sleep(0.005)
    counted = [is_prompt for call, is_prompt in enumerate(await asyncio.gather(*reads)) if call % 5 and call >= WARM_UP]
    return counted.count(False) / len(counted)


fleet = start_fleet(3, 6, copies=1)
sound, dead = (keys_by_shard(6)[fleet.shards_on(node)[0]] for node in (0, 2))
fleet.lose(2)
time.sleep(3)
need(not is_refused(settled(0, "INCR", sound)), "the sound shard does not serve")
node = subprocess.Popen(["node", javascript(SOURCE), *map(str, (CONTROL, WARM_UP, CALLS, sound, dead)), *URLS], stdout=subprocess.PIPE, text=True)
late = asyncio.run(share_of_late_reads()), float(node.communicate()[0])
finish_timed(max(late) > 0.1, f"of the reads of a sound shard, {late[0]:.0%} were late in asyncio and {late[1]:.0%} in TypeScript")
