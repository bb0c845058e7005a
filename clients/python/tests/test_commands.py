"""The typed commands, against redis-py and ioredis themselves."""

import asyncio
import os
import re
import subprocess
import unittest
from datetime import timedelta
from pathlib import Path

import redis
from cluster import Cluster

import tidemark
import tidemark.asyncio

ROOT = Path(__file__).parents[3]
MANUAL = ROOT / "docs/commands.md"


def calls(on, tag):
    s, n, h, l, t, z, none = (f"{{{tag}}}{key}" for key in "snhltz-")  # noqa: E741
    yield on.set(s, b"\xc3\xa9", ex=timedelta(hours=1), nx=True)
    yield on.set(s, 1, nx=True)
    yield on.set(s, 2, get=True)
    yield on.mset({s: "épée", n: 4})
    yield on.mget([s, none])
    yield on.incr(n, 2)
    yield on.incrbyfloat(n, 0.5)
    yield on.expire(s, 100)
    yield on.type(s)
    yield on.hset(h, mapping={"a": 1, "b": "two"})
    yield on.hgetall(h)
    yield on.hgetall(none)
    yield on.hexists(h, "a")
    yield on.hscan(h, match="a")
    yield on.rpush(l, "a", "b", "c")
    yield on.lpop(l, 2)
    yield on.lmpop(1, l, direction="LEFT")
    yield on.sadd(t, 7, 8)
    yield on.smembers(t)
    yield on.sismember(t, 7)
    yield on.zadd(z, {"a": 1.5, "b": 2, "c": float("inf")})
    yield on.zadd(z, {"a": 1}, incr=True)
    yield on.zscore(z, "b")
    yield on.zmscore(z, ["a", "none"])
    yield on.zrange(z, 0, -1, withscores=True)
    yield on.zrange(z, 0, 1, desc=True)
    yield on.zrangebyscore(z, 0, 2, withscores=True, score_cast_func=int)
    yield on.zunion({z: 2}, withscores=True)
    yield on.zrank(z, "b")
    yield on.zscan(z, match="b")
    yield on.zpopmin(z)
    yield on.zpopmax(z, 2)
    yield on.hsetex(h, "buff", 1, ex=100)
    yield on.hpexpireat(h, 9_000_000_000_000, "buff", "none")
    yield on.hpexpiretime(h, "buff")
    yield on.hgetex(h, "buff", persist=True)
    yield on.hgetdel(h, "buff")
    yield on.memory_usage(none)
    yield on.bitfield(s).incrby("u8", 0, 0).get("u4", 4).execute()
    yield on.bitcount(s)
    yield on.rename(s, none)
    yield on.delete(s, n, h, l, t, z, none)
    yield on.ping()


class Commands(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.stop)

    def test_every_command_that_a_session_can_run_has_a_method(self):
        lists = "".join(re.findall(r"(?m)^- \*\*(?:Reads|Writes|Grows):\*\*(.*)", MANUAL.read_text()))
        names = ["delete" if n == "DEL" else n.lower() for n in re.findall(r" `([A-Z_]+)", lists)]
        self.assertGreater(len(names), 100)
        # redis-py has a method for each subcommand.
        methods = {re.sub("^(xgroup|xinfo|memory)_.*", r"\1", it) for it in dir(tidemark.Session)}
        self.assertEqual([name for name in names if name not in methods], [])

    def test_the_methods_that_redis_py_lacks(self):
        with tidemark.Client(*self.cluster.urls) as client:
            session = client.session()
            session.geoadd("map", (0, 0, "ann"))
            self.assertEqual(session.georadius_ro("map", 0, 0, 1, "km"), [b"ann"])
            near = session.georadiusbymember_ro("map", "ann", 1, withdist=True)
            self.assertEqual(near, [[b"ann", 0.0]])

    def test_the_methods_take_and_give_what_redis_pys_do(self):
        async def with_asyncio(options):
            async with tidemark.asyncio.Client(url, **options) as client:
                return [await reply for reply in calls(await client.session(), "py")]

        url = self.cluster.urls[0]
        for options in ({}, {"protocol": 2}, {"protocol": 3}, {"decode_responses": True}):
            with self.subTest(options), tidemark.Client(url, **options) as client:
                with redis.Redis.from_url(url, **options) as stock:
                    expected = list(calls(stock, "py"))
                self.assertEqual(list(calls(client.session(), "py")), expected)
                self.assertEqual(asyncio.run(with_asyncio(options)), expected)

    def test_a_reply_that_cannot_be_converted_is_not_lost(self):
        with tidemark.Client(*self.cluster.urls, protocol=2) as client:
            session = client.session()
            session.zadd("board", {"ann": 1.5})
            with self.assertRaises(TypeError):
                session.zrange("board", 0, 0, withscores=True, score_cast_func=ord)
            self.assertEqual(session.resolve(), [b"ann", b"1.5"])

    def test_typescripts_methods(self):
        tests = ROOT / "clients/typescript/build/clients/typescript/test/commands.test.js"
        host, _, port = self.cluster.urls[0].rpartition(":")
        settings = {"GATEWAY_URL": self.cluster.urls[0], "DURABLE_URL": f"{host}:{int(port) + 5}", "MANUAL": str(MANUAL)}
        subprocess.run(["node", "--test", tests], env=os.environ | settings, check=True)
