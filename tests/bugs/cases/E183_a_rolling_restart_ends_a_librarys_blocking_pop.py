"""The time that a blocking command has waited counts toward the library's patience. So a rolling restart ends an idle consumer.

Promise: in Python and TypeScript a blocking command's "wait counts toward no timeout", and a call goes on through another gateway when
one dies (clients/README.md; P234).
Trigger: `BLPOP jobs 0`, while two gateways are restarted in turn, further apart than the patience. That is 8 s here, and 30 s by default.
With --control only the first is restarted.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import tidemark
from rig.case import CONTROL, finish_timed, need
from rig.client import PORT, address, call
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.programs import javascript

SCRIPT = javascript("""
import { Client } from "./ts/dist/index.js";
const session = await new Client(process.argv.slice(2), { patienceMs: 8000 }).session();
console.log("ready");
console.log(await session.execute("BLPOP", "jobs", 0).then(() => "a job", (error) => error.name)); process.exit();
""")
fleet = start_fleet(3, 6)
urls = [f"redis://{address(node)}:{PORT}" for node in (1, 2, 0)]
program = spawn(["node", SCRIPT, *urls], stdout=subprocess.PIPE, text=True)
need(program.stdout.readline(), "TypeScript did not connect")
pop = ThreadPoolExecutor().submit(tidemark.Client(*urls, patience_s=8).session().execute, "BLPOP", "jobs", 0)
for node, pause in [(1, 1), (2, 9)]:
    time.sleep(pause)
    if node == 1 or not CONTROL:
        fleet.stop(node)
        need(fleet.start(node).healthy(), "the node did not return")
need(call(0, "RPUSH", "jobs", 1, 2) == 2, "the jobs were not pushed")
outcomes = [type(pop.exception()).__name__ if pop.exception(30) else "a job", program.stdout.readline().strip()]
finish_timed("InDoubtError" in outcomes, f"Python and TypeScript got {outcomes}")
