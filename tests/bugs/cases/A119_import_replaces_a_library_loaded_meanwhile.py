"""Promise: without `--overwrite`, an import replaces no library of the target's (P90, and docs/operations.md).

Trigger: once the import has copied a library, a client replaces it in the target, which is confirmed. The next pass
puts the source's code back, and the import exits with 0.
In the control the client replaces the library before the import, which is then refused.
"""

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import answered
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server


def library(answer: str) -> str:
    return f"#!lua name=shop\nredis.register_function('price', function() return '{answer}' end)"


fleet, source = start_fleet(1, 4), redis_server(7000)
target = fleet.client()
need(source("FUNCTION", "LOAD", library("old")) == b"shop", "the source took no library")
source("EVAL", "for n = 1, 50000 do redis.call('SET', 'k' .. n, n) end", 0)
if CONTROL:
    need(target("FUNCTION", "LOAD", library("new")) == b"shop", "the target took no library")
run = spawn([BIN, "import", "127.0.0.1:7000", "--config", fleet.config], f"{TMP}/import.out")
if not CONTROL:
    need(until(lambda: target("DBSIZE") > 0, 30, 0.01), "the import copied nothing")
    need(target("FUNCTION", "LOAD", "REPLACE", library("new")) == b"shop", "the target took no library")
    need(target("DBSIZE") < 50000, "the first pass had ended")
status, price = run.wait(120), answered(target("FCALL", "price", 1, "k1"))
finish(price != b"new", f"import exits with {status}, and the function that was confirmed to say 'new' says {price!r}")
