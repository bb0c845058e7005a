"""How the connections meet forks, slow links and servers that are cut off."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
import urllib.parse
from collections.abc import Callable
from typing import Any

import tidemark
import tidemark.asyncio
from cluster import Cluster, until  # type: ignore[import-not-found]
from tidemark._routes import keys_of

Passes = Callable[[socket.socket, bytes], bool]

# It waits for a job, and forks when a line comes. The child lives until its input ends.
CONSUMER = """
import asyncio, os, sys, threading, tidemark, tidemark.asyncio
url, kind = sys.argv[1:]

async def pop():
    await (await tidemark.asyncio.Client(url).session()).execute("BLPOP", kind, 0)

threading.Thread(target=lambda: asyncio.run(pop()) if kind == "asyncio" else tidemark.Client(url).session().execute("BLPOP", kind, 0)).start()
os.read(0, 1)
if os.fork() == 0:
    print("forked", flush=True)
    os.read(0, 1)
    os._exit(0)
"""


class Proxy:
    """Passes each connection on to a gateway. `passes` is given the client's socket and some bytes of either side's."""

    def __init__(self, url: str, passes: Passes):
        self._gateway, self._passes = urllib.parse.urlparse(url), passes
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"redis://127.0.0.1:{self._listener.getsockname()[1]}"
        self.clients: set[socket.socket] = set()
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                far = socket.create_connection((self._gateway.hostname, self._gateway.port))
                self.clients.add(near)
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._carry, args=(near, *ends), daemon=True).start()

    def _carry(self, near: socket.socket, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if self._passes(near, data):
                    target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        source.close()
        self.clients.discard(near)


class Connections(unittest.TestCase):
    cluster: Any

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster("--checkpoint-ms", "5")
        cls.addClassCleanup(cls.cluster.stop)

    def proxy(self, passes: Passes) -> Proxy:
        proxy = Proxy(self.cluster.urls[0], passes)
        self.addCleanup(proxy.close)
        return proxy

    def test_a_killed_consumer_hangs_up_though_its_child_lives(self) -> None:
        self.kill_a_consumer("blocking")

    def test_so_does_an_asyncio_one(self) -> None:
        self.kill_a_consumer("asyncio")

    def kill_a_consumer(self, kind: str) -> None:
        poppers: set[socket.socket] = set()

        def passes(client: socket.socket, data: bytes) -> bool:
            if b"BLPOP" in data:
                poppers.add(client)
            return True

        proxy = self.proxy(passes)
        command = [sys.executable, "-c", CONSUMER, proxy.url, kind]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as parent:
            assert parent.stdin and parent.stdout
            try:
                until(lambda: poppers)
                parent.stdin.write(b"\n")
                self.assertEqual(parent.stdout.readline(), b"forked\n")
            finally:
                parent.kill()
            until(lambda: not poppers & proxy.clients, 30)

    def test_a_connection_is_made_again_if_a_fork_came_while_it_was_set_up(self) -> None:
        greeted: list[object] = []

        def fork_at_first(connection: Any) -> Any:
            if not greeted:
                os.waitpid(os.fork() or os._exit(0), 0)
            greeted.append(connection)
            return connection.on_connect()

        async def fork_at_first_async(connection: Any) -> None:
            await fork_at_first(connection)

        async def play() -> None:
            async with tidemark.asyncio.Client(self.cluster.urls[0], redis_connect_func=fork_at_first_async) as client:
                await client.session()

        asyncio.run(play())
        self.assertGreater(len(greeted), 1)
        greeted.clear()
        with tidemark.Client(self.cluster.urls[0], redis_connect_func=fork_at_first) as client:
            client.session()
        self.assertGreater(len(greeted), 1)

    def test_a_value_may_take_longer_than_the_timeout_while_its_bytes_move(self) -> None:
        value, bytes_per_s = bytes(40 << 20), 10 << 20

        def passes(_: socket.socket, data: bytes) -> bool:
            time.sleep(len(data) / bytes_per_s)
            return True

        proxy = self.proxy(passes)

        async def play() -> None:
            async with tidemark.asyncio.Client(proxy.url, socket_timeout=2.5, direct=False) as client:
                session = await client.session()
                await session.set("replay", value)
                self.assertTrue(await session.get("replay") == value)

        asyncio.run(play())

    def test_a_gateway_that_is_cut_off_is_left_although_a_signal_interrupts_every_call(self) -> None:
        def passes(client: socket.socket, data: bytes) -> bool:
            if b"DOWN" in data:
                client.sendall(b"-TRYAGAIN this gateway cannot learn the cluster's state just now\r\n")
            return b"DOWN" not in data and b"SESSION" not in data

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, signal.default_int_handler))
        with tidemark.Client(self.proxy(passes).url, self.cluster.urls[1], socket_timeout=40) as client:
            for _ in range(120):
                with contextlib.suppress(KeyboardInterrupt):
                    signal.setitimer(signal.ITIMER_REAL, 0.25)
                    client.session()
                    signal.setitimer(signal.ITIMER_REAL, 0)
                    return
        self.fail("no call went to the sound gateway")

    def test_a_chain_has_a_key_for_each_of_its_commands(self) -> None:
        self.assertEqual(keys_of(("chain", "ONCE", "order", 60, 3, "DEBIT", "a", 1, 2, "INCR", "b")), ["order", "a", "b"])
        self.assertEqual((keys_of(("EVAL", "return 1", 1, "a")), keys_of(("PING",))), (["a"], []))
