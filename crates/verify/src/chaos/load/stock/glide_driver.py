"""Makes the fault runner's calls with GLIDE's cluster client, at its default options. See library.rs."""

import asyncio
import json
import os
import sys
from importlib.metadata import version
from typing import Any

import glide

# What GLIDE calls the errors whose code it knows.
CODES = {"TryAgain": "TRYAGAIN", "ClusterDown": "CLUSTERDOWN", "ResponseError": "ERR"}
BROKEN = {"broken": True}


def describe(reply: Any) -> Any:
    if isinstance(reply, Exception):
        code, _, text = str(reply).removeprefix("An error was signalled by the server: - ").partition(": ")
        code = CODES.get(code, code)
        # Anything else is about a connection or a timeout, or gives up on redirections.
        return {"error": f"{code} {text}".strip()} if code.isupper() and code not in ("MOVED", "ASK") else BROKEN
    if isinstance(reply, list):
        return [describe(item) for item in reply]
    return reply.decode() if isinstance(reply, bytes) else reply


async def connect(port: int) -> Any:
    password = os.environ.get("PASSWORD")
    credentials = glide.ServerCredentials(password) if password else None
    settings = glide.GlideClusterClientConfiguration([glide.NodeAddress("127.0.0.1", port)], credentials=credentials)
    while True:
        try:
            return await glide.GlideClusterClient.create(settings)
        except glide.GlideError:
            await asyncio.sleep(0.1)


async def call(number: int, connecting: asyncio.Task[Any], commands: list[Any]) -> None:
    client = await connecting
    batch = glide.ClusterBatch(is_atomic=False)
    for words in commands:
        batch.custom_command(words)
    try:
        replies = await client.exec(batch, raise_on_error=False) if commands[1:] else [await client.custom_command(commands[0])]
    except glide.GlideError as error:
        replies = [BROKEN] * len(commands) if commands[1:] else [error]
    print(json.dumps([number, describe(replies)]), flush=True)


async def main() -> None:
    glide.Logger.set_logger_config(glide.LogLevel.OFF)
    print(json.dumps(version("valkey-glide")), flush=True)
    clients: dict[int, asyncio.Task[Any]] = {}
    async with asyncio.TaskGroup() as calls:
        while line := await asyncio.to_thread(sys.stdin.readline):
            number, port, _, commands = json.loads(line)
            if port not in clients:
                clients[port] = calls.create_task(connect(port))
            calls.create_task(call(number, clients[port], commands))
        os._exit(0)


asyncio.run(main())
