"""`import` seldom exits with 0 for a Redis whose keys keep expiring, although no client uses it. The more keys, the more seldom.

Promise: the steps under "Import from Redis": stop the clients, run it with `--overwrite`, and "move the clients once
it exits with 0". The application is down meanwhile.

Trigger: plain use. The source holds sessions or a cache, with deadlines that are spread over time.

With --control the same keys have deadlines a day later.
"""

from rig.case import CONTROL, finish_timed, need, say
from rig.cluster import Fleet
from rig.servers import redis_server

KEYS, SPAN_MS, TRIES = 100_000, 100_000, 3
fleet = Fleet("cluster", 1, shards=8).start()
need(fleet.healthy(), "the cluster did not start")
source = redis_server(7000)
source(
    "EVAL",
    f"for i = 1, {KEYS} do redis.call('SET', 'session:' .. i, i, 'PX', ARGV[1] + i * 7919 % {SPAN_MS}) end",
    0,
    86_400_000 if CONTROL else 1,
)

fleet.run("import", "redis://127.0.0.1:7000")
refusals = 0
for _ in range(TRIES):
    code, output = fleet.run("import", "redis://127.0.0.1:7000", "--overwrite")
    say("import --overwrite exits with", code, output.splitlines()[-1 if code else 0][:150])
    need(code == 0 or "not verified" in output, "it failed for another reason")
    refusals += code != 0
finish_timed(
    refusals > 0, f"with no client at the source, {refusals} of {TRIES} runs of `import --overwrite` ended with `the copy is not verified`"
)
