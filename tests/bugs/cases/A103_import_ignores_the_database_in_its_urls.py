"""`import --to redis://HOST:PORT/5 --overwrite` ignores the `/5`, and deletes every key of database 0 instead. The source's `/N` is
ignored too.

Promise: no command deletes "the only copy of anything unless it was asked to".

Trigger: a URL that names a database, as applications' Redis URLs usually do, with `--overwrite`. A run without `--overwrite` is refused
with words that name database 0, so only an operator who reads those closely is warned.

With --control the database is given as `--database 5`.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, address, answered
from rig.cluster import Fleet
from rig.processes import tool
from rig.servers import redis_server

fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
client = fleet.client()
need(client.many([["SET", f"gold:{n}", 100] for n in range(100)]) == ["OK"] * 100, "the writes failed")
redis_server(7000)("RPUSH", "jobs", "one")

url = f"redis://{address(0)}:{DURABLE}"
status, output = tool(
    "import", "redis://127.0.0.1:7000", "--overwrite", *(["--to", url, "--database", 5] if CONTROL else ["--to", url + "/5"])
)
say(output.splitlines()[0])
left = answered(client("EXISTS", *[f"gold:{n}" for n in range(100)]))
finish(left != 100, f"an import into database 5 exits with {status}, and leaves {left} of database 0's 100 keys")
