"""Promise: without `--overwrite`, what others write meanwhile is "kept, and listed" (P90). Sibling of A113 and A119.

Trigger: a first import copies only a library, so the second finds it there already. A client then deletes it, which is confirmed.
In the control there is no first import.
"""

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

fleet, source = start_fleet(1, 4), redis_server(7000)
target = fleet.client()
source("FUNCTION", "LOAD", "#!lua name=shop\nredis.register_function('price', function() return 1 end)")
if not CONTROL:
    need(fleet.run("import", "127.0.0.1:7000")[0] == 0, "the first import failed")
source("EVAL", "for n = 1, 50000 do redis.call('SET', 'k' .. n, n) end", 0)
run = spawn([BIN, "import", "127.0.0.1:7000", "--config", fleet.config], f"{TMP}/import.out")
need(until(lambda: target("DBSIZE") > 0, 10, 0.01), "the import copied nothing")
need(target("FUNCTION", "DELETE", "shop") == "OK", "the library was not deleted")
need(target("DBSIZE") < 50000, "the first pass had ended")
status, is_back = run.wait(120), target("FCALL", "price", 1, "k") == 1
finish(is_back, f"import exits with {status}, and the deleted library is {'back' if is_back else 'gone'}")
