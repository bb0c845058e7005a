"""Promise: "a worker ends at most 2 MiB past" its memory limit (P45).

Trigger: no fault. Every shard keeps its own copy of each loaded script and library, but only one copy is checked against the free
memory. With 128 shards on two full workers of 32 MiB, a library and a script of 120 KB take each to 48 MiB. With 1,024 shards on two
empty workers of 128 MiB, one library of 450 KB takes each to 224 MiB, and every write then gets `OOM`. The control's code is short.
"""

from rig.case import CONTROL, finish, say
from rig.client import DURABLE, Client
from rig.cluster import Cluster, counted_mib, start


def comment(size):
    return "--" + "x" * (100 if CONTROL else size) + "\n"


def library(size):
    return "#!lua name=game\n" + comment(size) + "redis.register_function('one', function() return 1 end)"


past = []
for shards, limit, is_full, loads in [
    (128, 32, True, [("FUNCTION", "LOAD", library(120000)), ("SCRIPT", "LOAD", comment(120000) + "return 1")]),
    (1024, 128, False, [("FUNCTION", "LOAD", library(450000))]),
]:
    cluster = start(Cluster(f"a{shards}", "--shards", shards, "--workers", 2, "--max-memory", f"{2 * limit}MiB"))
    client = Client(DURABLE)
    for batch in range(20 * is_full):
        client.many([("SET", f"k{batch}:{n}", "x" * 10000) for n in range(500)])
    before, replies, after = counted_mib(cluster), [str(client(*load))[:24] for load in loads], counted_mib(cluster)
    say(f"{shards} shards: the loads gave {replies}, and SET gives {client('SET', 'a', 1)[:3]}")
    if after > limit + 2:
        past.append(f"with {shards} shards a worker went from {before:.0f} to {after:.0f} MiB of {limit}")
    cluster.kill()
finish(bool(past), "; ".join(past) or "every worker kept to its limit")
