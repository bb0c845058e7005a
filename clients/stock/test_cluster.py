"""Stock cluster clients on the cluster ports, through moves and failovers."""

import asyncio
import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import Any

import glide
import redis
from rig import CLUSTER_DURABLE, CLUSTER_FAST, FAST, HERE, HOST, PATIENCE_S, Cluster, eventually

# Each command's key and reply, in order for each key. An error is None.
Log = list[tuple[str, int | None]]
# A tag on each of the three shards.
TAGS = "bca"
PAUSE_S = 0.01


def count_with_redis_py(port: int, keys: list[str], is_over: threading.Event) -> Log:
    client: Any = redis.RedisCluster(HOST, port)

    def play(key: str) -> Log:
        log: Log = []
        while not is_over.wait(PAUSE_S):
            try:
                log.append((key, client.incr(key)))
            except (redis.RedisError, redis.exceptions.RedisClusterException):
                log.append((key, None))
        return log

    with client, ThreadPoolExecutor(len(keys)) as threads:
        return [entry for log in threads.map(play, keys) for entry in log]


def count_with_ioredis(port: int, keys: list[str], is_over: threading.Event) -> Log:
    command = ["node", str(HERE / "cluster_counts.mjs"), HOST, str(port), *keys]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as node:
        is_over.wait()
        return [(key, reply) for key, reply in json.loads(node.communicate()[0])]


async def connect_glide(port: int, **options: Any) -> Any:
    """Its default gives a first connection 2 s, which a busy machine may not keep."""
    glide.Logger.set_logger_config(glide.LogLevel.OFF)
    patient = glide.AdvancedGlideClusterClientConfiguration(connection_timeout=1000 * PATIENCE_S)
    settings = glide.GlideClusterClientConfiguration([glide.NodeAddress(HOST, port)], advanced_config=patient, **options)
    return await glide.GlideClusterClient.create(settings)


def count_with_glide(port: int, keys: list[str], is_over: threading.Event) -> Log:
    log: Log = []

    async def play(client: Any, key: str) -> None:
        while not is_over.is_set():
            try:
                log.append((key, await client.incr(key)))
            except glide.GlideError:
                log.append((key, None))
            await asyncio.sleep(PAUSE_S)

    async def play_all() -> None:
        # Its default timeout of 250 ms is shorter than a commit can take on a busy machine.
        client = await connect_glide(port, request_timeout=5000)
        await asyncio.gather(*(play(client, key) for key in keys))
        await client.close()

    asyncio.run(play_all())
    return log


COUNTERS = {"py": count_with_redis_py, "js": count_with_ioredis, "glide": count_with_glide}


class ClusterClients(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster(self, "--copies=2", nodes=4, shards=3)

    @contextlib.contextmanager
    def counting(self, offset: int) -> Iterator[Callable[[], None]]:
        """Every library counts on every shard. Gives a wait until each has been answered anew."""
        keys = {name: [f"{name}:{{{tag}}}" for tag in TAGS] for name in COUNTERS}
        every_key, is_over = [key for own in keys.values() for key in own], threading.Event()
        watcher: Any = self.enterContext(redis.Redis(HOST, self.cluster.port + FAST, socket_timeout=PATIENCE_S))

        def counts() -> list[int]:
            while True:
                with contextlib.suppress(redis.exceptions.TryAgainError):
                    return [int(count or 0) for count in watcher.mget(every_key)]

        def expect_progress() -> None:
            before = counts()
            eventually("every client to count", lambda: all(now > then + 2 for now, then in zip(counts(), before)))

        with ThreadPoolExecutor(len(COUNTERS)) as threads:
            runs = [threads.submit(count, self.cluster.port + offset, keys[name], is_over) for name, count in COUNTERS.items()]
            try:
                expect_progress()
                yield expect_progress
                expect_progress()
            finally:
                is_over.set()
        log = [entry for run in runs for entry in run.result()]
        self.replies = {key: [reply for it, reply in log if it == key] for key in every_key}
        self.finals = dict(zip(every_key, counts()))

    def test_while_shards_move_every_command_runs_once(self) -> None:
        with self.counting(CLUSTER_FAST) as expect_progress:
            for node in (1, 2):
                self.cluster.drain(node)
                expect_progress()
        self.assertEqual(self.cluster.status()["worldline"], 1)
        for key, replies in self.replies.items():
            answered = [reply for reply in replies if reply is not None]
            self.assertEqual(answered, sorted(set(answered)), f"{key} went back")
            self.assertIn(self.finals[key], range(len(answered), len(replies) + 1), key)

    def test_on_the_durable_port_every_answer_is_final_when_a_worker_and_then_a_machine_is_lost(self) -> None:
        with self.counting(CLUSTER_DURABLE) as expect_progress:
            os.kill(self.cluster.pid("worker", 1), signal.SIGKILL)
            expect_progress()
            self.cluster.lose_machine(2)
        for key, replies in self.replies.items():
            answered = [reply for reply in replies if reply is not None]
            self.assertTrue(all(earlier < later for earlier, later in pairwise(answered)), f"{key} went back")
            self.assertGreaterEqual(self.finals[key], answered[-1], key)

    def expect_ioredis_to_push_after(self, move: Callable[[int], None]) -> None:
        command = ["node", str(HERE / "forwarded.mjs"), HOST, str(self.cluster.port + CLUSTER_DURABLE), "{a}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
            self.assertEqual(node.stdout and node.stdout.readline(), "forwarded\n")
            move(2)
            client: Any = self.enterContext(redis.Redis(HOST, self.cluster.port + FAST, socket_timeout=PATIENCE_S))
            eventually("the shard to be served", lambda: client.pipeline(False).llen("{a}").execute(False) == [0])
            self.assertEqual(node.communicate(timeout=PATIENCE_S)[0], "[1,2,3]\n")

    def test_ioredis_reaches_a_shard_that_was_drained_to_a_worker_that_had_forwarded_for_it(self) -> None:
        self.expect_ioredis_to_push_after(self.cluster.drain)

    def test_ioredis_reaches_a_shard_that_failed_over_to_a_worker_that_had_forwarded_for_it(self) -> None:
        self.expect_ioredis_to_push_after(self.cluster.lose_machine)

    def test_redis_py_refuses_to_scatter_a_chain_or_a_tokens_transaction(self) -> None:
        client: Any = self.enterContext(redis.RedisCluster(HOST, self.cluster.port + CLUSTER_DURABLE))
        token = client.execute_command("SESSION", "NEW", target_nodes=client.RANDOM)
        chain = [("MULTI", "CHAIN"), ("DEBIT", "{b}", 500), ("INCRBY", "{a}", 500), ("EXEC",)]
        transaction = [("MULTI",), ("INCR", "{a}"), ("INCR", "{b}"), ("SESSION", "DO", token, "EXEC")]

        def send(commands: list[Any], **options: Any) -> Any:
            pipeline = client.pipeline()
            for command in commands:
                pipeline.execute_command(*command, **options)
            return pipeline.execute(raise_on_error=False)

        self.assertIn("INSUFFICIENT", str(send([("CHAIN", 3, "DEBIT", "{b}", 500, 3, "INCRBY", "{a}", 500)])[-1]))
        self.assertIn("CHAIN 3 DEBIT", str(send(chain, target_nodes=client.get_node_from_key("{c}"))[0]))
        for commands in (chain, transaction):
            self.assertRaises(redis.exceptions.RedisClusterException, send, commands)
        self.assertEqual(client.mget_nonatomic("{a}", "{b}"), [None, None])
        self.assertEqual(client.execute_command("SESSION", "DO", token, "CHAIN", 2, "INCR", "{a}", 2, "INCR", "{b}")[1], [1, 1])
        self.assertEqual(client.execute_command("CHAIN", 2, "INCR", "{a}", 2, "INCR", "{b}"), [2, 2])

    def test_redis_py_publishes(self) -> None:
        client: Any = self.enterContext(redis.RedisCluster(HOST, self.cluster.port + CLUSTER_FAST))
        self.assertEqual(client.publish("news", "nobody listens"), 0)

    def test_glides_scan_finds_every_key_though_the_master_that_it_scans_is_drained(self) -> None:
        port, keys = self.cluster.port + CLUSTER_FAST, {b"key:%d" % n for n in range(500)}
        client: Any = self.enterContext(redis.RedisCluster(HOST, port))
        client.mset_nonatomic(dict.fromkeys(keys, 1))

        async def scan(drained: int) -> set[bytes]:
            other = await connect_glide(port, request_timeout=1000 * PATIENCE_S)
            cursor, seen = await other.scan(glide.ClusterScanCursor())
            self.cluster.drain(drained)
            while not cursor.is_finished():
                cursor, found = await other.scan(cursor)
                seen += found
            await other.close()
            return set(seen)

        for node in (0, 1):
            self.assertEqual(asyncio.run(scan(node)), keys)

    def test_commands_for_several_workers_are_split_and_joined(self) -> None:
        port, values = self.cluster.port + CLUSTER_FAST, {f"key:{n}": b"%d" % n for n in range(100)}
        client: Any = self.enterContext(redis.RedisCluster(HOST, port))
        client.mset_nonatomic(values)
        pipeline = client.pipeline()
        for key in values:
            pipeline.get(key)
        self.assertEqual(pipeline.execute(), list(values.values()))
        self.assertEqual(sorted(client.scan_iter()), sorted(key.encode() for key in values))
        self.assertEqual(client.dbsize(target_nodes=client.PRIMARIES), 100)
        script = client.script_load("return redis.call('INCRBY', KEYS[1], ARGV[1])")
        self.assertEqual([client.evalsha(script, 1, f"{{{tag}}}", 7) for tag in TAGS], [7, 7, 7])
        self.assertEqual(client.pipeline(transaction=True).incr("{a}").incr("{a}:other").execute(), [8, 1])
        self.assertEqual(client.execute_command("DEBIT", "{a}", 3), 5)

        async def with_glide() -> None:
            other = await connect_glide(port, request_timeout=1000 * PATIENCE_S)
            self.assertEqual(await other.mget(list(values)), list(values.values()))
            self.assertEqual((await other.dbsize(), await other.flushall(), await other.dbsize()), (104, "OK", 0))
            await other.close()

        asyncio.run(with_glide())

    def test_redis_benchmark_counts_every_request_before_and_after_a_move(self) -> None:
        port = self.cluster.port + CLUSTER_FAST
        client: Any = self.enterContext(redis.Redis(HOST, self.cluster.port + FAST, socket_timeout=PATIENCE_S))
        command = f"redis-benchmark --cluster -h {HOST} -p {port} -c 6 -n 3000 -P 4 -t incr,set,get,hset,zadd -q".split()
        for runs in (1, 2):
            said = subprocess.run(command, capture_output=True, text=True, check=True, timeout=PATIENCE_S)
            self.assertEqual(len(re.findall("requests per second", said.stdout)), 5, said)
            self.assertNotIn("rror", said.stdout + said.stderr)
            self.assertGreaterEqual(sum(map(int, client.mget(client.keys("counter:*")))), 3000 * runs)
            self.cluster.drain(2)
