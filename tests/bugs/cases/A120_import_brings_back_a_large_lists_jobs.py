"""Promise: without `--overwrite`, what others write meanwhile is "kept, and listed" (P90). A113's fix leaves a deleted key deleted.

Trigger: a list is long enough to take several transactions. A client takes all the jobs that have arrived so far. The import then
writes the whole list again, so those jobs can be taken twice, and it exits with 0.
In the control the client takes the jobs once the whole list has arrived.
"""

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

JOBS = 400_000
fleet, source = start_fleet(1, 4), redis_server(7000)
target = fleet.client()
source("EVAL", "for n = 1, ARGV[1] + 0 do redis.call('RPUSH', 'jobs', n) end", 0, JOBS)
run = spawn([BIN, "import", "127.0.0.1:7000", "--config", fleet.config], f"{TMP}/import.out")
need(until(lambda: target("LLEN", "jobs") >= (JOBS if CONTROL else 1), 60, 0.001), "the import copied nothing")
taken = target.many([("MULTI",), ("LRANGE", "jobs", 0, -1), ("DEL", "jobs"), ("EXEC",)])[-1][0]
need(isinstance(taken, list) and (CONTROL or len(taken) < JOBS), "the whole list had arrived")
status, is_back = run.wait(180), target("LINDEX", "jobs", 0) == taken[0]
finish(is_back, f"import exits with {status}, and the {len(taken)} jobs that were taken are {'back' if is_back else 'gone'}")
