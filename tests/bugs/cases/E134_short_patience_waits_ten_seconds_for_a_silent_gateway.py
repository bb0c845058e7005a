"""In Python and TypeScript, a call with a patience of 3 s or less waits 10 s for a silent gateway, though the others are sound.

Promises: they leave a silent server in about 1.25 s. Their READMEs: "A call gives up after `patience_s`", or `patienceMs`.
Trigger: the machine of the client's first gateway goes silent. The cluster has moved its shards before the call begins. The client's
patience is 3 s, as a game server that cannot wait might choose. With the default of 30 s the same call takes under 3 s.

The control has the default patience.
"""

import asyncio
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tidemark
import tidemark.asyncio
from rig.case import CONTROL, finish_timed, need, until
from rig.client import PORT, address, durable
from rig.cluster import start_fleet
from rig.network import silence
from rig.processes import spawn
from rig.programs import javascript
from rig.slots import key_on

PATIENCE = 30 if CONTROL else 3
fleet = start_fleet(3, 6, etcd=False)
URLS = [f"redis://{address(node)}:{PORT}" for node in (2, 0, 1)]
ready, go = threading.Semaphore(0), threading.Event()


async def in_python(is_async):
    client = (tidemark.asyncio.Client if is_async else tidemark.Client)(*URLS, patience_s=PATIENCE)
    call = (lambda f, *args: f(*args)) if is_async else asyncio.to_thread
    session = await call(client.session)
    await call(session.chain, ("INCR", "gold"))
    ready.release()
    await asyncio.to_thread(go.wait, 60)
    began = time.time()
    try:
        await call(session.chain, ("INCR", "gold"))
    except tidemark.TidemarkError:
        pass
    took = time.time() - began
    await call(client.close)
    return took


def in_typescript():
    script = javascript("""
        import { once } from "node:events";
        import { Client } from "./ts/dist/index.js";
        const [patience, ...urls] = process.argv.slice(2), client = new Client(urls, { patienceMs: 1000 * patience });
        const session = await client.session(); await session.chain(["INCR", "gold"]);
        console.log("ready"); await once(process.stdin, "data"); const began = Date.now();
        await session.chain(["INCR", "gold"]).catch(() => {});
        console.log((Date.now() - began) / 1000); process.exit();""")
    node = spawn(["node", script, PATIENCE, *URLS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    node.stdout.readline()
    ready.release()
    go.wait(60)
    return float(node.communicate("go\n", 60)[0])


pool = ThreadPoolExecutor(3)
calls = {
    "Python": pool.submit(asyncio.run, in_python(False)),
    "asyncio": pool.submit(asyncio.run, in_python(True)),
    "TypeScript": pool.submit(in_typescript),
}
assert all(ready.acquire(timeout=20) for _ in calls)
silence(2)
fleet.kill(2)
need(
    until(lambda: all(isinstance(it, int) for it in durable(0).many([("INCR", key_on(shard, 6)) for shard in range(6)])), 40),
    "the shards did not move",
)
go.set()
took = {name: call.result(60) for name, call in calls.items()}
finish_timed(
    max(took.values()) > 5,
    f"with a patience of {PATIENCE} s and two sound gateways, a chain took "
    + ", ".join(f"{it:.1f} s in {name}" for name, it in took.items()),
)
