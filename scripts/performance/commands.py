"""Every command on data beside Valkey's, in its server's processor time and in logged bytes."""

import os
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import rig

# A key's name begins with a quote. `#` is the number of an element, and `%` that of the middle one.
# What follows `|` puts the data back as it was, and is timed too.
KEYS = {
    "rpush 'l": "m#", "rpush 'n": "#", "sadd 'e": "m#", "sadd 'e2": "m#0", "hset 'h": "m# #", "zadd 'z": "# m#",
    "zadd 'z2": "# m#0", "zadd 'lex": "0 m#", "geoadd 'g": "1.#1 2.#7 m#", "pfadd 'p": "m#",
}
ROWS = """
get 's; set 'k v#; setnx 'k v; setex 'k 999 v; psetex 'k 999999 v; getset 'k v; set 'k v | getdel 'k; getex 'k ex 999
set 'k v | delifeq 'k v; mget 'k 'c; mset 'k v 'c 1; msetnx 'k v; msetex 1 'k v ex 999; strlen 's; append 'a xy
getrange 's # #; substr 's # #; setrange 's # x; incr 'c; decr 'c; incrby 'c 7; decrby 'c 7; incrbyfloat 'f 0.5; lcs 'k 'c
hset 'h m# #; hmset 'h m# #; hsetnx 'h m# #; hget 'h m#; hmget 'h m# m%; hgetall 'h; hkeys 'h; hvals 'h; hlen 'h
hexists 'h m#; hstrlen 'h m#; hdel 'h m# | hset 'h m# #; hincrby 'h m# 1; hincrbyfloat 'h f 0.5; hrandfield 'h 5; hscan 'h 0
hexpire 'h 999 fields 1 m# | hpersist 'h fields 1 m#; hpexpire 'h 999999 fields 1 m#; hexpireat 'h 9999999999 fields 1 m#
hpexpireat 'h 9999999999999 fields 1 m#; httl 'h fields 1 m#; hpttl 'h fields 1 m#; hexpiretime 'h fields 1 m#
hpexpiretime 'h fields 1 m#; hgetex 'h persist fields 1 m#; hgetdel 'h fields 1 m# | hsetex 'h ex 999 fields 1 m# #
lpush 'l x | lpop 'l; rpush 'l x | rpop 'l; lpushx 'l x | blpop 'l 1; rpushx 'l x | brpop 'l 1
rpush 'l a b c d e f g h i j | rpop 'l 10; rpush 'l x | lmpop 1 'l right; rpush 'l x | blmpop 1 1 'l right
lmove 'l 'l left right | rpoplpush 'l 'l; blmove 'l 'l left right 1 | brpoplpush 'l 'l 1; llen 'l; lrange 'l 0 -1; lrange 'l % %
lpos 'l m%; lpush 'l x | ltrim 'l 1 -1; linsert 'l before m% x | lrem 'l 1 x; lindex 'l #; lset 'l # m#
srem 'e m# | sadd 'e m#; scard 'e; sismember 'e m#; smismember 'e m# m%; smembers 'e; srandmember 'e 5; sscan 'e 0
smove 'e 'e3 m# | smove 'e3 'e m#; sinter 'e 'e2; sunion 'e 'e2; sdiff 'e 'e2; sintercard 2 'e 'e2; sintercard 2 'e 'e2 limit 5
sinterstore 't 'e 'e2; sunionstore 't 'e 'e2; sdiffstore 't 'e 'e2; spop 'e2 | sadd 'e2 x#
zrem 'z m# | zadd 'z # m#; zincrby 'z 1 m# | zincrby 'z -1 m#; zcard 'z; zscore 'z m#; zmscore 'z m# m%; zrank 'z m#
zrevrank 'z m#; zadd 'z -1 x | zpopmin 'z; zadd 'z 1e9 x | zpopmax 'z; zadd 'z -1 x | zmpop 1 'z min; zrandmember 'z 5
zadd 'z -1 x | bzpopmin 'z 1; zadd 'z 1e9 x | bzpopmax 'z 1; zadd 'z -1 x | bzmpop 1 1 'z min; zscan 'z 0
zrange 'z 0 -1 withscores; zrevrange 'z 0 9 withscores; zrangebyscore 'z # +inf limit 0 9; zrevrangebyscore 'z +inf -inf limit # 9
zrangebylex 'lex [m# + limit 0 9; zrevrangebylex 'lex [m# - limit 0 9; zrangestore 't 'z 0 -1; zcount 'z # +inf
zlexcount 'lex [m# +; zadd 'z -1 x | zremrangebyrank 'z 0 0; zremrangebyscore 'z # # | zadd 'z # m#
zremrangebylex 'lex [m# [m# | zadd 'lex 0 m#; zunion 2 'z 'z2; zinter 2 'z 'z2; zdiff 2 'z 'z2; zunionstore 't 2 'z 'z2
zinterstore 't 2 'z 'z2; zdiffstore 't 2 'z 'z2; zintercard 2 'z 'z2; zintercard 2 'z 'z2 limit 5
expire 's 999 | persist 's; pexpire 'z 999999; expireat 'z 9999999999; pexpireat 'z 9999999999999; ttl 'z; pttl 'z
expiretime 'z; pexpiretime 'z; exists 'z; touch 'z; type 'z; rename 'z 'u | renamenx 'u 'z; rename 's 'u | rename 'u 's
copy 's 'u | del 'u; copy 'h 'u | del 'u; copy 'l 'u | del 'u; copy 'e 'u | del 'u; copy 'z 'u | unlink 'u; copy 'x 'u | del 'u
copy 'l 'u | ltrim 'u % -1 | del 'u; copy 'z 'u | zremrangebyrank 'u % -1 | del 'u; dbsize; keys *z; scan 0; randomkey
xadd 'y maxlen 100 * f v; xadd 'y * f v | xtrim 'y maxlen 100; xlen 'x; xrange 'x - +; xrevrange 'x + - count 9
xread count 9 streams 'x 1-#; xdel 'x 2-#; xsetid 'x 9-9; xgroup setid 'x g 1-# | xreadgroup group g c count 1 streams 'x >
xpending 'x g; xclaim 'x g d 0 1-#; xautoclaim 'x g c 0 0 count 1; xack 'x g 1-#; xinfo stream 'x
setbit 's # 1; getbit 's #; bitcount 's; bitpos 'zeros 1; bitop xor 'u 's 's | del 'u; bitfield 's incrby u8 # 1; bitfield_ro 's get u8 #
pfadd 'p m#; pfcount 'p; pfadd 'p2 x# | pfcount 'p2; pfcount 'p 'p2; pfmerge 'p2 'p
geoadd 'g 1.#1 2.#7 m#; geopos 'g m#; geohash 'g m#; geodist 'g m# m%; geosearch 'g frommember m# byradius 100 m asc
geosearch 'g frommember m# byradius 999 km count 5 any; geosearch 'g frommember m# byradius 999 km asc count 5
geosearchstore 't 'g frommember m# byradius 100 m; georadius 'g 1.5 2.5 100 m; georadius_ro 'g 1.5 2.5 100 m
georadiusbymember 'g m# 100 m; georadiusbymember_ro 'g m# 100 m
sort 'n; sort 'n limit 0 9; sort_ro 'l alpha limit 0 9; sort 'z by nosort desc limit 0 9; sort 'e by nosort limit 0 9
eval return(redis.call('get',KEYS[1])) 1 'k; eval_ro return(1) 1 'k; memory usage 'z; object encoding 'z; publish 'c x; spublish 'c x
"""
MAX_REPEATS = 5000
BUDGET_S = 0.02
END = "the-end"


class Cost(NamedTuple):
    us: float
    logged_bytes: float
    error: str


def encode(line: str, size: int, turn: int) -> bytes:
    line = line.replace("#", str(turn * 7919 % size)).replace("%", str(size // 2))
    return b"".join(rig.encode(*re.sub(r"(?<= )'", f"{{k}}{size}:", part).split()) for part in line.split(" | "))


class Server:
    def __init__(self, port: int, pid: int, logged_bytes: Callable[["Server"], int]) -> None:
        self.link, self.pid, self.count_log = socket.create_connection(("127.0.0.1", port)), pid, logged_bytes

    def send(self, commands: bytes) -> bytes:
        self.link.sendall(commands + rig.encode("echo", END))
        replies = bytearray()
        while not replies.endswith(f"{END}\r\n".encode()):
            replies += self.link.recv(1 << 20) or sys.exit("the server hung up")
        return bytes(replies)

    def thread_s(self) -> float:
        return int(Path(f"/proc/{self.pid}/schedstat").read_text().split()[0]) / 1e9

    def fill(self, size: int) -> None:
        for first in range(0, size, 1000):
            numbers = [str(n) for n in range(first, min(first + 1000, size))]
            lines = [" ".join([head, *(cell.replace("#", n) for n in numbers)]) for head, cell in KEYS.items()]
            lines += [f"xadd 'x 1-{int(n) + 1} f v" for n in numbers]
            self.send(b"".join(encode(line, size, 0) for line in lines))
        self.send(encode(f"setrange 's {8 * size} x | setbit 'zeros {64 * size} 1 | xgroup create 'x g 0", size, 0))

    def run(self, row: str, size: int, repeats: int) -> tuple[float, str]:
        commands = b"".join(encode(row, size, turn) for turn in range(repeats))
        before = self.thread_s()
        error = re.search(rb"(?:^|\n)-([A-Z]+ [ -~]{0,24})", self.send(commands))
        # A running thread's time is brought up to date when it sleeps.
        time.sleep(0.002)
        return (self.thread_s() - before) / repeats, error[1].decode() if error else ""

    def measure(self, row: str, size: int, is_write: bool) -> Cost:
        """The better of two runs, since a snapshot may begin in either."""
        repeats, costs = 1, []
        while (took := self.run(row, size, repeats)[0] * repeats) < BUDGET_S / 8 and repeats < MAX_REPEATS:
            repeats = min(repeats * 8, MAX_REPEATS)
        for _ in range(1 if took > 1 else 2):
            before = self.count_log(self) if is_write else 0
            seconds, error = self.run(row, size, repeats)
            costs.append(Cost(seconds * 1e6, (self.count_log(self) - before if is_write else 0) / repeats, error))
        return min(costs)._replace(logged_bytes=max(it.logged_bytes for it in costs))


@contextmanager
def tidemark() -> Iterator[Server]:
    with rig.tidemark("--workers", 1, "--shards", 1, "--op-timeout-ms", 60_000) as cluster:

        def logged_bytes(_: Server) -> int:
            sizes: list[Any] = [None]
            while len(sizes) < 3 or sizes[-1] != sizes[-2]:
                time.sleep(0.15)
                sizes.append(cluster.status()["shards"][0]["disk_bytes"])
            return int(sizes[-1])

        yield Server(rig.PORT + 6, cluster.workers()[0]["pid"], logged_bytes)


@contextmanager
def valkey() -> Iterator[Server]:
    port = rig.PORT + 900
    flags = ["--port", str(port), "--save", "", "--appendonly", "yes", "--auto-aof-rewrite-percentage", "0"]
    with rig.scratch() as work, subprocess.Popen(["valkey-server", *flags, "--logfile", "log"], cwd=work) as server:
        try:
            rig.wait_until(lambda: os.path.exists(f"{work}/log") and "Ready" in Path(work, "log").read_text(), "Valkey")
            yield Server(port, server.pid, lambda it: int(it.send(rig.encode("info")).split(b"aof_current_size:")[1].split()[0]))
        finally:
            server.kill()


def commands(large: int = 500_000, word: str = "") -> None:
    """[ELEMENTS WORD]  each command, or those with WORD, on keys of 10 elements and of many, beside Valkey"""
    manual = (rig.ROOT / "docs/commands.md").read_text()
    lists = re.findall(r"^- \*\*(Reads|Writes|Grows)(.*)", manual, re.MULTILINE)
    kinds = {name.lower(): kind.lower() for kind, usages in lists for name in re.findall(r" `([A-Z_]+)", usages)}
    rows = [row.strip() for row in re.split("[;\n]", ROWS.strip())]
    names = {row: [part.split()[0] for part in row.split(" | ")] for row in rows}
    # A worker with 16 cores to choose from would poll, and that would count as its time.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    print(f"{'elements':>8} {'us':>9} {'Valkey':>9} {'ratio':>6} {'logged':>9} {'Valkey':>7}")
    with tidemark() as ours, valkey() as theirs:
        for size in (large, 10):
            for server in (ours, theirs):
                server.fill(size)
            for row in (row for row in rows if re.search(word, row)):
                is_write = any(kinds[name] != "reads" for name in names[row])
                a, b = (server.measure(row, size, is_write) for server in (ours, theirs))
                times = f"{a.us:9.2f} {b.us:9.2f} {a.us / b.us:6.2f}"
                print(f"{size:8} {times} {a.logged_bytes:9.0f} {b.logged_bytes:7.0f}  {row}  {a.error}{b.error}".rstrip())
    print("not timed:", *sorted(kinds.keys() - {name for some in names.values() for name in some}))
