"""A fault of over 3 s ends an idle `BLPOP jobs 0` with INDOUBT, upon which rq's and Celery's workers exit for good.

Promise: no timeout of the gateway's ends a blocked command's wait, waiters queue again, rq works unmodified.
Trigger: the gateway cannot use the queue's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s.
  The queue is empty all the while.

With --rq the consumer is a real `rq worker`, which must be on the PATH. With --control the cut lasts 1.5 s.
"""

from pathlib import Path

from rig.case import TMP, finish_timed, forbid, need, sys, until
from rig.client import DURABLE, Client, address, is_other
from rig.cluster import start_fleet
from rig.network import cut_off_node_2
from rig.processes import spawn

fleet = start_fleet(3, 3, etcd=True, copies=2)
producer = Client(DURABLE, address(0))
producer("SELECT", 1)
if "--rq" in sys.argv:
    worker = spawn(["rq", "worker", "-u", f"redis://{address(2)}:{DURABLE}/1"], log=f"{TMP}/rq.out")
else:
    consumer = Client(DURABLE, address(2), 15)
    consumer("SELECT", 1)
    consumer.send(["BLPOP", "jobs", 0])
need(until(lambda: b"blocked_clients:1" in Client(DURABLE, address(2))("INFO", "clients"), 30), "the consumer did not block")
cut_off_node_2(fleet)

if "--rq" in sys.argv:
    has_died = until(lambda: worker.poll() is not None, 20)
    finish_timed(
        has_died,
        f"rq's worker exited: {[line.strip() for line in Path(f'{TMP}/rq.out').read_text().splitlines() if 'Error:' in line][-1:]}"
        if has_died
        else "rq's worker lives",
    )
assert producer("RPUSH", "jobs", "job") == 1
reply = consumer.read()
forbid(is_other(reply, [b"jobs", b"job"]), f"BLPOP jobs 0 gave {reply!r}")
finish_timed(reply != [b"jobs", b"job"], f"BLPOP jobs 0, on a list that was empty until the fault had ended, gave {reply!r}")
