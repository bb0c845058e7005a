"""While one machine is cut off from the others, every Python or TypeScript command on its old shards takes 3 s, with no end.

 A route is "only ever a shortcut", and the gateways take whatever a worker cannot serve. P10.
Trigger: one machine of three is cut off from the other two, and game servers still reach all three. The cluster moves its shards
within about a second. All settings are the defaults. The commands are timed from 5 s after that, for 20 s.

The control turns `direct` off.
"""

import asyncio
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tidemark
import tidemark.asyncio
from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import PORT, address, durable
from rig.cluster import start_fleet
from rig.network import between
from rig.processes import spawn
from rig.programs import javascript
from rig.slots import key_on

fleet = start_fleet(3, 6, etcd=False)
URLS, KEYS, SECONDS = [f"redis://{address(node)}:{PORT}" for node in range(3)], [key_on(shard, 6) for shard in range(6)], 20
ready, go = threading.Semaphore(0), threading.Event()


async def in_python(is_async):
    client = (tidemark.asyncio.Client if is_async else tidemark.Client)(*URLS, direct=not CONTROL)
    call = (lambda f, *args: f(*args)) if is_async else asyncio.to_thread
    session, times = await call(client.session), []
    for key in KEYS * 10:
        await call(session.incr, key)
    await call(session.wait_committed)
    ready.release()
    await asyncio.to_thread(go.wait, 60)
    end = time.time() + SECONDS
    while (began := time.time()) < end:
        await call(session.incr, KEYS[len(times) % 6])
        times.append(time.time() - began)
        await asyncio.sleep(0.01)
    await call(client.close)
    return times


def in_typescript():
    script = javascript("""
        import { once } from "node:events";
        import { setTimeout as sleep } from "node:timers/promises";
        import { Client } from "./ts/dist/index.js";
        const [urls, keys, seconds, direct] = JSON.parse(process.argv[2]), session = await new Client(urls, { direct }).session(), times = [];
        for (let turn = 0; turn < 60; turn++) { await session.incr(keys[turn % 6]); await sleep(10); }
        await session.waitCommitted();
        console.log("ready"); await once(process.stdin, "data");
        for (let began, end = Date.now() + 1000 * seconds; (began = Date.now()) < end; await sleep(10)) {
          await session.incr(keys[times.length % 6]); times.push((Date.now() - began) / 1000);
        }
        console.log(JSON.stringify(times)); process.exit();""")
    node = spawn(["node", script, json.dumps([URLS, KEYS, SECONDS, not CONTROL])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    node.stdout.readline()
    ready.release()
    go.wait(60)
    return json.loads(node.communicate("go\n", 60)[0])


pool = ThreadPoolExecutor(3)
calls = {
    "Python": pool.submit(asyncio.run, in_python(False)),
    "asyncio": pool.submit(asyncio.run, in_python(True)),
    "TypeScript": pool.submit(in_typescript),
}
assert all(ready.acquire(timeout=20) for _ in calls)
between([2], [0, 1], "drop")
need(until(lambda: all(isinstance(it, int) for it in durable(0).many([("INCR", key) for key in KEYS])), 30), "the shards did not move")
say("every shard serves again")
time.sleep(5)
go.set()
times = {name: call.result(70) for name, call in calls.items()}
slow = {name: sum(it > 2 for it in each) for name, each in times.items()}
finish_timed(
    max(slow.values()) >= 6,
    f"in {SECONDS} s with every shard serving, "
    + ", ".join(f"{slow[name]} of {len(each)} commands took over 2 s in {name}" for name, each in times.items()),
)
