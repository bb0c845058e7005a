"""With no fault, a script's own error leaves a Python session in doubt for ever, and `run` never returns.

Promises: a command that "ran, failed and took a number" raises CommandError, and the session goes on.
Trigger: a Lua script answers with an error that redis-py takes for a broken connection. That is one that begins with
WRONGPASS, NOAUTH or LOADING, or is "ERR invalid password". Here a lobby's script says WRONGPASS for a wrong password.

The control's script says BADPASS.
"""

import threading

from rig.case import CONTROL, finish_timed, need, say, sys
from rig.client import PORT
from rig.cluster import Cluster

sys.modules["hiredis"] = None  # as after a plain `pip install ./clients/python`
import asyncio

import tidemark
import tidemark.asyncio

cluster = Cluster("c", "--shards", 4, "--workers", 1)
need(cluster.start(), "the cluster did not start")
URL, CODE = f"redis://127.0.0.1:{PORT}", "BADPASS" if CONTROL else "WRONGPASS"
JOIN = f"if redis.call('HGET', KEYS[1], 'password') ~= ARGV[1] then return redis.error_reply('{CODE} for this lobby') end return 1"
seen = {}


def note(name, call):
    def work():
        try:
            seen[name] = repr(call())
        except Exception as error:  # noqa: BLE001 (whatever it raises is the outcome)
            seen[name] = type(error).__name__

    seen[name] = "no answer in 15 s"
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    thread.join(15)
    say(name, "gave", seen[name])


client = tidemark.Client(URL, patience_s=4)
session = client.session()
note("eval", lambda: session.eval(JOIN, 1, "lobby", "guess"))
if session.in_doubt:
    note("resolve", session.resolve)
note("the next command", lambda: session.incr("n"))
note("run", lambda: client.session().run(lambda action: action.eval(JOIN, 1, "lobby", "guess")))


async def with_asyncio():
    async with tidemark.asyncio.Client(URL, patience_s=4) as client:
        await (await client.session()).eval(JOIN, 1, "lobby", "guess")


note("asyncio's eval", lambda: asyncio.run(with_asyncio()))
wrong = {name: it for name, it in seen.items() if it != ("1" if name == "the next command" else "CommandError")}
finish_timed(
    bool(wrong), "; ".join(f"{name} gave {it}" for name, it in wrong.items()) or "each call raised CommandError, and the session went on"
)
