"""Default clients on the session port, before SESSION BEGIN: which may write, and how a halt ends."""

import asyncio
import subprocess
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE
from typing import Any

import redis
import redis.asyncio
import valkey
import valkey.asyncio
from rig import HERE, HOST, Cluster, Proxy, codes, connect, eventually
from test_settings import LONG_LEASE

RESENDERS = ["ioredis", "iovalkey"]
ERRORS = (redis.RedisError, valkey.ValkeyError)
Call = Callable[..., list[Any]]

# It has no listener for errors, so a reply that it did not ask for would end it.
READ_THROUGH_A_HALT = """
const client = new (await import(process.argv[1])).default(Number(process.argv[3]), process.argv[2]);
console.log(await client.get("gold:{a}").catch((error) => error.message.split(" ")[0]));
await new Promise((resolve) => process.stdin.once("data", resolve));
console.log(await client.get("gold:{a}"));
process.exit();
"""


class Resenders(unittest.TestCase):
    def test_their_writes_are_refused_until_session_begin(self) -> None:
        cluster = Cluster(self)
        for library in *RESENDERS, "node-redis":
            with self.subTest(library):
                cluster.call("SET gold 100")
                call = connect(self, library, cluster.port)
                replies = call("DECRBY gold 30", "BLPOP jobs 0", "PUBLISH news hello", "GET gold")
                self.assertEqual(codes(replies), ["-NOSESSION"] * 3 + ["100"])
                [token] = call("SESSION NEW")
                self.assertEqual(call(f"SESSION DO {token} DECRBY gold 30")[0][1], 70)
                self.assertEqual(call("SESSION BEGIN", "DECRBY gold 30"), ["OK", 40])

    def test_a_credit_that_is_sent_again_alone_does_not_run(self) -> None:
        cluster = Cluster(self)
        for library in RESENDERS:
            with self.subTest(library):
                proxy = Proxy(self, cluster.port)
                call = connect(self, library, proxy.port)
                self.assertEqual(call("SESSION BEGIN"), ["OK"])
                proxy.cuts_after, proxy.cut_awaits = b"-INSUFFICIENT", b"INCRBY"
                # The pop keeps the credit from running on the first connection.
                replies = call("DEBIT gold:{b} 30", "BLPOP nothing 0", "INCRBY gold:{a} 30")
                self.assertEqual(codes(replies), ["-INSUFFICIENT", "-NOSESSION", "-NOSESSION"])
                self.assertIn(b"INCRBY", proxy.requests[1])

    def test_they_read_again_after_a_halt(self) -> None:
        cluster = Cluster(self, *LONG_LEASE, nodes=3)
        cluster.call("SET gold:{a} 100")
        cluster.pause(cluster.pid("worker", 1))
        programs = []
        for library in RESENDERS:
            command = ["node", "--input-type=module", "--eval", READ_THROUGH_A_HALT, library, HOST, str(cluster.port)]
            programs.append(self.enterContext(subprocess.Popen(command, cwd=HERE, stdin=PIPE, stdout=PIPE, text=True)))
        for program in programs:
            assert program.stdout
            self.assertRegex(program.stdout.readline(), "^(TRYAGAIN|INDOUBT)")
        cluster.resume()
        self.assertEqual(cluster.call("GET gold:{a}"), "100")
        self.assertEqual([program.communicate("\n", 60)[0] for program in programs], ["100\n"] * 2)


class Halts(unittest.TestCase):
    def python_clients(self, port: int) -> dict[str, Call]:
        """Each call is one pipeline. An error of the whole is its only reply."""

        def through(client: Any, run: Callable[[Any], Any]) -> Call:
            def call(*commands: str) -> list[Any]:
                pipeline = client.pipeline(transaction=False)
                for command in commands:
                    pipeline.execute_command(*command.split())
                try:
                    return list(run(pipeline.execute(raise_on_error=False)))
                except ERRORS as error:
                    return [error]

            return call

        calls = {}
        for name, kind in ("redis-py", redis.Redis), ("valkey-py", valkey.Valkey):
            calls[name] = through(self.enterContext(kind(host=HOST, port=port)), lambda replies: replies)
        for name, async_kind in ("redis.asyncio", redis.asyncio.Redis), ("valkey.asyncio", valkey.asyncio.Valkey):
            runner, client = self.enterContext(asyncio.Runner()), async_kind(host=HOST, port=port)
            self.addCleanup(runner.run, client.aclose())
            calls[name] = through(client, runner.run)
        return calls

    def test_a_client_goes_on_after_a_stall_and_repeats_no_write(self) -> None:
        # With two nodes, the debit could not commit while the second is paused.
        cluster = Cluster(self, *LONG_LEASE, nodes=3)
        calls = self.python_clients(cluster.port)
        for name, call in calls.items():
            self.assertEqual(call(f"INCRBY {name}:{{b}} 100", f"INCRBY {name}:{{a}} 0"), [100, 0])
        cluster.pause(cluster.pid("worker", 1))
        with ThreadPoolExecutor(len(calls)) as threads:
            trades = [threads.submit(call, f"DEBIT {name}:{{b}} 30", f"INCR {name}:{{a}}", "INCR trades:{b}") for name, call in calls.items()]
        for trade in trades:
            self.assertEqual([str(reply).lstrip("-").split()[0] for reply in trade.result()], ["70", "INDOUBT", "INDOUBT"])
        cluster.resume()
        for name, call in calls.items():
            with self.subTest(name):
                # A pool that does not look at its connection first loses a call to each of the two lines.
                replies = [call(f"INCR {name}:calls")[0] for _ in range(4)]
                counts = [reply for reply in replies if isinstance(reply, int)]
                self.assertEqual(counts, [1, 2, 3, 4][: max(2, len(counts))], replies)
                self.assertEqual(cluster.call(f"GET {name}:{{b}}"), "70")
        self.assertIsNone(cluster.call("GET trades:{b}"))

    def test_the_late_end_of_a_failed_pipeline_neither_runs_nor_makes_it_run_again(self) -> None:
        cluster = Cluster(self, "--max-memory", "8MiB")
        filler = connect(self, "redis-py", cluster.port)
        eventually("the limit", lambda: codes(filler("RPUSH {a}filler " + "x" * 500_000)) == ["-OOM"])
        proxy = Proxy(self, cluster.port)
        for name, call in self.python_clients(proxy.port).items():
            with self.subTest(name):
                cluster.call("SET gold:{b} 100")
                proxy.holds_from = b"*2\r\n$4\r\nINCR\r\n"
                replies = call("DEBIT gold:{b} 30", "INCRBY gold:{a} 30", "INCR trades:{b}", "INCR trades:{b}")
                self.assertEqual([type(reply).__name__ for reply in replies], ["InvalidResponse"])
                self.assertEqual(call("GET gold:{b}", "GET trades:{b}"), [b"70", None])
