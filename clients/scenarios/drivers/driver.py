"""The driver of the Python libraries: `driver.py blocking` or `driver.py asyncio`."""

import asyncio
import inspect
import json
import os
import queue
import runpy
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

import tidemark
import tidemark.asyncio

IS_ASYNC = sys.argv[1] == "asyncio"
# A larger crowd of blocking sessions is run from one thread.
MAX_THREADS = 8
trade = runpy.run_path(str(Path(__file__).parents[3] / "examples/trade.py"))["trade"]
loop = asyncio.new_event_loop()
client, sessions, steered = None, {}, None

KINDS = {
    "Abandoned": "abandoned",
    "BadTokenError": "bad token",
    "CommandError": "command",
    "InDoubtError": "in doubt",
    "NeedsRepairError": "needs repair",
    "RollbackError": "rollback",
    "SessionEndedError": "ended",
    "TidemarkError": "nothing",
    "UnavailableError": "unavailable",
    "UnresolvedError": "unresolved",
}


class Abandoned(Exception):
    pass


class Blocking:
    """Gives a client or a session of either library the blocking interface."""

    def __init__(self, inner):
        self.inner = inner

    def __getattr__(self, name):
        found = getattr(self.inner, name)
        if not inspect.iscoroutinefunction(found) and not (IS_ASYNC and name in ("chain", "chain_once")):
            return found
        return lambda *args: loop.run_until_complete(found(*args))


class SteeredThread:
    """A `run` whose action only waits, so that the runner can send its commands."""

    def __init__(self, session: tidemark.Session):
        self._orders, self._events = queue.Queue(), queue.Queue()
        ThreadPoolExecutor(1).submit(session.run, self._wait).add_done_callback(self._events.put)

    def _wait(self, action: tidemark.Action) -> None:
        self.action = action
        self._events.put(None)
        if self._orders.get() == "cancel":
            raise KeyboardInterrupt

    def advance(self, order: str) -> bool:
        if order != "begin":
            self._orders.put(order)
        ended = self._events.get()
        return ended is not None and (order == "cancel" or ended.result() is None)


class SteeredTask:
    def __init__(self, session: tidemark.asyncio.Session):
        self._task = loop.create_task(session.run(self._wait))

    async def _wait(self, action: tidemark.asyncio.Action) -> None:
        self.action, self._order = Blocking(action), loop.create_future()
        self._called.set_result(None)
        await self._order

    def advance(self, order: str) -> bool:
        self._called = loop.create_future()
        if order != "begin":
            self._task.cancel() if order == "cancel" else self._order.set_result(None)
        loop.run_until_complete(asyncio.wait([self._task, self._called], return_when=asyncio.FIRST_COMPLETED))
        return self._task.done() and (order == "cancel" or self._task.result() is None)


def to_hex(value):
    if isinstance(value, Exception):
        return {"failed": str(value).partition(" ")[0]}
    if isinstance(value, dict):
        value = [item for pair in value.items() for item in pair]
    if isinstance(value, (list, tuple)):
        return [to_hex(item) for item in value]
    if isinstance(value, str):
        value = value.encode()
    return value.hex() if isinstance(value, (bytes, bytearray)) else value


def attempt(call, *args):
    try:
        return {"ok": call(*args)}
    except Exception as error:
        kind = "refused" if isinstance(error, redis.RedisError) else KINDS.get(type(error).__name__)
        kind = "busy" if "one call at a time" in str(error) else kind
        fields = {name: getattr(error, name, None) for name in ("code", "kept", "is_final")}
        command = getattr(error, "command", None) or getattr(error, "earlier", None)
        fields["command"] = command and to_hex(command[0])
        fields["lost"] = to_hex(getattr(error, "lost", None))
        return {"error": kind or "other", "text": repr(error), **fields}


def with_buffers(call, words):
    buffers = [bytearray.fromhex(word[1:]) for word in words]
    try:
        return to_hex(call(*buffers))
    finally:
        for buffer in buffers:
            buffer[:] = bytes(len(buffer))


def abandon(session, after_s, *command):
    if IS_ASYNC:
        task = loop.create_task(session.inner.execute(*command))
        loop.call_later(after_s, task.cancel)
        try:
            return loop.run_until_complete(task)
        except asyncio.CancelledError:
            raise Abandoned from None

    def interrupt(_, frame):
        while frame is not None:  # Once the call has returned, it is too late.
            if frame.f_code is tidemark.Session.execute.__code__:
                raise Abandoned
            frame = frame.f_back

    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, after_s)
    try:
        return session.execute(*command)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def crowd(size, count):
    async def done(result):
        return await result if IS_ASYNC else result

    async def play(player):
        session, replies = await done(client.inner.session()), []
        while len(replies) < count:
            replies.append(await done(session.incr(f"n:{player}")))
            if len(replies) % 100 == 0:
                await done(session.wait_committed())
        return replies

    def run(calls):
        client.run(calls)
        return [call.result() for call in calls]

    if IS_ASYNC:
        tasks = [loop.create_task(play(player)) for player in range(size)]
        return loop.run_until_complete(asyncio.gather(*tasks))
    if size <= MAX_THREADS:
        with ThreadPoolExecutor(size) as threads:
            return list(threads.map(lambda player: asyncio.run(play(player)), range(size)))
    players, turns = [client.session() for _ in range(size)], []
    while len(turns) < count:
        turns.append(run([it.defer().incr(f"n:{n}") for n, it in enumerate(players)]))
        if len(turns) % 100 == 0:
            run([it.defer().wait_committed() for it in players])
    return list(zip(*turns))


def fork(session):
    global loop

    def counts(session, key, step):
        return all(session.execute("INCRBY", key, step) == n * step for n in range(1, 201))

    reader, writer = os.pipe()
    if os.fork() == 0:
        _parents_loop, loop = loop, asyncio.new_event_loop()
        inherited = attempt(session.execute, "INCR", "n")
        own = attempt(lambda: counts(Blocking(client.session()), "child", -1))
        client.close()
        os.write(writer, json.dumps([inherited, own.get("ok")]).encode())
        os._exit(0)
    is_right = counts(session, "parent", 1)
    os.wait()
    return [*json.loads(os.read(reader, 1 << 16)), is_right]


def pay(payer, payee, amount):
    return lambda action: [action.debit(payer, amount), action.incrby(payee, amount)][0]


def pay_async(payer, payee, amount):
    async def body(action):
        return [await action.debit(payer, amount), await action.incrby(payee, amount)][0]

    return body


def obey(verb, *words):
    global client, steered
    session = sessions.get(words[0])
    match verb, *words:
        case "connect", patience_ms, timeout_ms, *urls:
            limits = {"patience_s": int(patience_ms) / 1e3, "socket_timeout": int(timeout_ms) / 1e3}
            client = Blocking((tidemark.asyncio if IS_ASYNC else tidemark).Client(*urls, **limits))
        case "open", name, *token:
            sessions[name] = Blocking(client.resume(*token) if token else client.session())
        case "execute", _, *args:
            return with_buffers(session.execute, args)
        case "abandon", _, after_us, *args:
            return with_buffers(lambda *a: abandon(session, int(after_us) / 1e6, *a), args)
        case "resolve", _:
            return to_hex(session.resolve())
        case "wait", _:
            return session.wait_committed()
        case "acknowledge", _:
            session.acknowledge()
        case "token" | "issued", _:
            return getattr(session, verb)
        case "trade", _, payer, payee, amount:
            return trade(session, payer, payee, int(amount))
        case "once", _, key, seconds, payer, payee, amount:
            return session.chain_once(key, int(seconds), ("DEBIT", payer, amount), ("INCRBY", payee, amount))
        case "transact", _, key, other:
            replies = session.transaction(("INCR", key), ("INCR", other))
            return to_hex((loop.run_until_complete(replies) if IS_ASYNC else replies)[1])
        case "act", _, payer, payee, amount:
            return session.run((pay_async if IS_ASYNC else pay)(payer, payee, amount))
        case "begin", _:
            steered = (SteeredTask if IS_ASYNC else SteeredThread)(session.inner)
            steered.advance(verb)
        case "step", _, *args:
            return with_buffers(steered.action.execute, args)
        case "end" | "cancel", _:
            return steered.advance(verb)
        case "crowd", size, count:
            return crowd(int(size), int(count))
        case "fork", _:
            return fork(session)


for line in sys.stdin:
    print("=", json.dumps(attempt(obey, *line.split())), flush=True)
