"""A second call on a session is not refused while `run` is under way. After a rollback, work that was lost is confirmed.

Promises: "A second call on a session is refused", "`run` returns once all is committed", P1, P4 and P8.
Trigger: an action awaits something between two commands, such as a price from another service. Meanwhile another handler
uses the same player's session, just as the library's README shows: a command, `wait_committed`, and `acknowledge` if that
raises RollbackError. Then one rollback. Two orders are tried, each in Python (asyncio and threads), TypeScript and C++.
  gold:   the other handler hears of the rollback first, and acknowledges it. The action goes on with its credit, and `run`
          returns as if all were committed. Its debit is lost, so gold is made.
  hidden: the other handler's write is lost. `run` acknowledges that rollback, and tells nobody. The handler's
          `wait_committed()` then returns True, and the write is gone.

The control has the same rollback, and the other handler comes after `run`.
"""

import asyncio
import json
import os
import signal
import subprocess
import threading

import tidemark
import tidemark.asyncio
from rig.case import CONTROL, finish, need, no_scene, say, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster
from rig.processes import spawn
from rig.programs import cpp, javascript

PROGRAM = cpp(r"""
#include <iostream>
#include "tidemark.hpp"
int main(int count, char **args) {
    std::string name = args[2], order = args[3], line; bool is_control = count > 4, told = false, answered = false; int attempts = 0;
    tidemark::Client client(args[1]); tidemark::Session session = client.session();
    std::promise<void> paused, release; auto price = release.get_future();
    auto handler = [&](auto call) {
        try { call(); return true; } catch (const tidemark::RollbackError &) { told = true; session.acknowledge(); } catch (const tidemark::Error &) {}
        return false;
    };
    auto pick_up = [&] { answered = handler([&] { session.execute("INCR", name + ":swords"); }); };
    auto running = std::async(std::launch::async, [&] { return handler([&] { session.run([&](auto &action) {
        action.execute("DEBIT", name + ":ann", 30);
        if (++attempts == 1) paused.set_value();
        price.wait(); action.execute("INCRBY", name + ":bob", 30);
    }); }); });
    paused.get_future().wait();
    if (order == "hidden" && !is_control) pick_up();
    std::cout << "roll back" << std::endl; std::cin >> line;
    if (order == "gold" && !is_control) pick_up();
    release.set_value(); bool ran = running.get();
    if (is_control) pick_up();
    bool confirmed = handler([&] { session.wait_committed(); });
    printf("{\"attempts\": %d, \"told\": %d, \"answered\": %d, \"confirmed\": %d, \"ran\": %d}\n", attempts, told, answered, confirmed, ran);
}
""")

cluster = Cluster("c", "--shards", 4, "--workers", 2, "--on-crash", "rollback", "--checkpoint-ms", 2000, "--max-loss-ms", 10000)
need(cluster.start(), "the cluster did not start")
URL = f"redis://127.0.0.1:{PORT}"


def prepare(name):
    global PIDS, WORLDLINE
    assert cluster.healthy() and ask("SET", f"{name}:ann", 100, port=DURABLE) == ask("SET", f"{name}:bob", 0, port=DURABLE) == "OK"
    PIDS, WORLDLINE = cluster.pids("worker"), cluster.status()["worldline"]


def roll_back():
    for pid in PIDS:
        os.kill(pid, signal.SIGKILL)
    assert until(lambda: cluster.status()["worldline"] > WORLDLINE, 20) and cluster.healthy()


async def in_python(name, order, is_async):
    client = (tidemark.asyncio.Client if is_async else tidemark.Client)(URL)
    call = (lambda f, *args: f(*args)) if is_async else asyncio.to_thread
    session, seen = await call(client.session), {"attempts": 0, "told": False, "answered": False, "confirmed": False}
    paused, go_on = threading.Event(), threading.Event()

    def look_up_price():
        seen["attempts"] += 1
        paused.set()
        go_on.wait(60)

    def trade(action):
        action.debit(f"{name}:ann", 30)
        look_up_price()
        action.incrby(f"{name}:bob", 30)

    async def async_trade(action):
        await action.debit(f"{name}:ann", 30)
        await asyncio.to_thread(look_up_price)
        await action.incrby(f"{name}:bob", 30)

    async def handler(f, *args):
        try:
            return await call(f, *args)
        except tidemark.RollbackError:
            seen["told"] = True
            await call(session.acknowledge)
        except tidemark.TidemarkError as error:
            say(name, "the second call was refused:", error)

    async def pick_up():
        seen["answered"] = bool(await handler(session.incr, f"{name}:swords"))

    running = asyncio.ensure_future(call(session.run, async_trade if is_async else trade))
    await asyncio.to_thread(paused.wait, 20)
    if order == "hidden" and not CONTROL:
        await pick_up()
    await asyncio.to_thread(roll_back)
    if order == "gold" and not CONTROL:
        await pick_up()
    go_on.set()
    try:
        await running
        seen["ran"] = True
    except tidemark.RollbackError:
        seen["ran"], seen["told"] = False, True
        await call(session.acknowledge)
    except tidemark.TidemarkError:
        seen["ran"] = False
    if CONTROL:
        await pick_up()
    seen["confirmed"] = bool(await handler(session.wait_committed))
    await call(client.close)
    return seen


script = javascript("""
import { once } from "node:events";
import { Client, RollbackError, TidemarkError } from "./ts/dist/index.js";
const [url, name, order, control] = process.argv.slice(2), client = new Client([url]), session = await client.session();
const seen = { attempts: 0, told: false, answered: false, confirmed: false };
let pause, release; const paused = new Promise((it) => (pause = it)), price = new Promise((it) => (release = it));
const handler = (call) => call().catch(async (error) => {
  if (error instanceof RollbackError) { seen.told = true; await session.acknowledge(); } else if (!(error instanceof TidemarkError)) throw error;
});
const pickUp = async () => (seen.answered = Boolean(await handler(() => session.incr(name + ":swords"))));
const running = handler(() => session.run(async (action) => {
  await action.debit(name + ":ann", 30); seen.attempts++; pause(); await price; await action.incrby(name + ":bob", 30); return true;
}));
await paused;
if (order === "hidden" && !control) await pickUp();
console.log("roll back"); await once(process.stdin, "data"); process.stdin.destroy();
if (order === "gold" && !control) await pickUp();
release(); seen.ran = Boolean(await running);
if (control) await pickUp();
seen.confirmed = Boolean(await handler(() => session.waitCommitted()));
console.log(JSON.stringify(seen)); client.close();
""")
PROGRAMS = {"typescript": ["node", script, URL], "c++": [PROGRAM, f"127.0.0.1:{PORT}"]}


def in_program(library, name, order):
    program = spawn([*PROGRAMS[library], name, order, *["control"] * CONTROL], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline() == "roll back\n"
    roll_back()
    return json.loads(program.communicate("done\n", 40)[0])


wrong, losses = [], 0
for library in ("asyncio", "threads", *PROGRAMS):
    for order in ("gold", "hidden"):
        name = f"{library}-{order}"
        prepare(name)
        seen = in_program(library, name, order) if library in PROGRAMS else asyncio.run(in_python(name, order, library == "asyncio"))
        ann, bob, swords = (int(ask("GET", f"{name}:{key}", port=DURABLE) or 0) for key in ("ann", "bob", "swords"))
        say(name, seen, f"ann={ann} bob={bob} swords={swords}")
        losses += seen["told"] or seen["attempts"] > 1
        if seen["ran"] and (ann, bob) != (70, 30):
            wrong.append(f"{library}: run returned, and 100 gold became {ann + bob}")
        if seen["answered"] and seen["confirmed"] and not seen["told"] and not swords:
            wrong.append(f"{library}: wait_committed confirmed a lost write")
if not wrong and losses < 4:
    no_scene("the rollbacks took nothing")
finish(bool(wrong), "; ".join(wrong) or f"gold added up, and no lost write was confirmed, through {losses} losses")
