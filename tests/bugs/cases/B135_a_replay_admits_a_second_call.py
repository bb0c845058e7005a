"""When `run` replays an action, a second call beside a logged command is not refused. A credit then runs behind its failed debit.

Promise: "A second call on a session is refused. Queueing it could run a credit behind a failed debit" (P224), and a replay gives what the
action got before (P226).
Trigger: in asyncio and in TypeScript, an action starts a debit and a credit together, and then logs the attempt. The debit fails, and the
credit is refused. One rollback takes only the log's entry. With --control there is no rollback.
"""

import asyncio
import os
import signal
import subprocess

import tidemark.asyncio
from rig.case import CONTROL, finish, forbid, need, until
from rig.client import DURABLE, PORT, answered, ask, is_other
from rig.cluster import Cluster
from rig.processes import spawn
from rig.programs import javascript

SCRIPT = javascript("""
import { once } from "node:events";
import { Client, RollbackError } from "./ts/dist/index.js";
const client = new Client([process.argv[2]]), session = await client.session();
let attempts = 0;
const pause = () => attempts === 1 && (console.log("paused"), once(process.stdin, "data"));
await session.run(async (action) => {
  attempts++;
  await Promise.allSettled([action.debit("ann", 30), action.incrby("typescript", 30)]);
  await pause();
  await action.rpush("log", "tried");
  await pause();
}).catch((error) => { attempts += Number(error instanceof RollbackError); });
console.log(attempts); process.exit();
""")
URL = f"redis://127.0.0.1:{PORT}"
cluster = Cluster("c", "--shards", 1, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 2000, "--max-loss-ms", 10000)
need(cluster.start(), "the cluster did not start")


def commit() -> int:
    [worker] = cluster.pids("worker")
    need(ask("SET", "ann", 0, port=DURABLE) == "OK", "nothing was committed")
    return worker


def roll_back(worker: int) -> None:
    if not CONTROL:
        os.kill(worker, signal.SIGKILL)
        need(until(lambda: ask("SET", "ann", 0, port=DURABLE) == "OK", 20), "the cluster did not recover")


async def in_python() -> int:
    attempts = 0

    async def trade(action: tidemark.asyncio.Action) -> None:
        nonlocal attempts
        attempts += 1
        await asyncio.gather(action.debit("ann", 30), action.incrby("asyncio", 30), return_exceptions=True)
        worker = attempts == 1 and commit()
        await action.rpush("log", "tried")
        if worker:
            roll_back(worker)

    async with tidemark.asyncio.Client(URL) as client:
        try:
            await (await client.session()).run(trade)
        except tidemark.RollbackError:
            attempts += 1
    return attempts


def in_typescript() -> int:
    node = spawn(["node", SCRIPT, URL], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    node.stdout.readline()
    worker = commit()
    print(file=node.stdin, flush=True)
    node.stdout.readline()
    roll_back(worker)
    return int(node.communicate("\n", 40)[0])


attempts = [asyncio.run(in_python()), in_typescript()]
need(CONTROL or min(attempts) > 1, "a rollback took nothing")
credits = {library: ask("GET", library, port=DURABLE) for library in ("asyncio", "typescript")}
forbid(any(is_other(it, None) for it in credits.values()), f"both debits failed, and the credits are {credits}")
finish(any(answered(list(credits.values()))), f"both debits failed, and the credits are {credits}")
