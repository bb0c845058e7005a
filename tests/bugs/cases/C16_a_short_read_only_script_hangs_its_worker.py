"""A script of 88 bytes escapes the limit on work: its worker hangs until it is killed, and other clients' writes fail.

Promise: a script that does too much work is undone and refused. P48, nothing that a client sends costs a rollback or
harms another client.

Trigger: one EVAL_RO from a user who may only read. It fills a table with numbers that share a bucket only once the table has
262,144 of them. With `--value`, the script is only `cmsgpack.unpack(ARGV[1])`, and the numbers are in a player's value of 1.4 MB.
With `--rollback`, the cluster has `on_crash = "rollback"`.

--control uses a stride of 262,141 in place of 262,143.
"""

import struct
import threading
import time

from rig.case import CONTROL, finish_timed, sys
from rig.client import DURABLE, attempt
from rig.users import login, start_guarded

cluster = start_guarded(
    "user reader on >r %R~stats:* +@read +eval_ro", *(["--on-crash", "rollback"] if "--rollback" in sys.argv else []), workers=2
)
stride, args = 262141 if CONTROL else 262143, []
source = f"local t={{}} for j=0,16000 do for h=0,8 do t[2^52+h*2^32+j*{stride}+16-h]=1 end end return 1"
if "--value" in sys.argv:
    pairs = [struct.pack(">BQB", 0xCF, 2**52 + h * 2**32 + j * stride + 16 - h, 1) for j in range(16001) for h in range(9)]
    source, args = "cmsgpack.unpack(ARGV[1]) return 1", [struct.pack(">BI", 0xDF, len(pairs)) + b"".join(pairs)]
workers, worldline = sorted(cluster.pids("worker")), cluster.status()["worldline"]
bystander, seen, done = login(port=DURABLE), [], threading.Event()


def keep_writing():
    while not done.wait(0.02):
        began = time.time()
        reply = attempt(bystander, "SET", f"k{len(seen)}", 1)
        seen.append((time.time() - began, reply))


writer = threading.Thread(target=keep_writing, daemon=True)
writer.start()
time.sleep(0.5)
began = time.time()
reply = login("reader", "r")("EVAL_RO", source, 1, "stats:1", *args)
took = time.time() - began
time.sleep(15)
done.set()
writer.join(10)
cluster.healthy()
failed = [reply for _, reply in seen if reply != "OK"]
was_killed, rollbacks = sorted(cluster.pids("worker")) != workers, cluster.status()["worldline"] - worldline
finish_timed(
    bool(failed or was_killed or rollbacks),
    f"the script got {str(reply)[:20]!r} after {took:.1f} s; worker killed: {was_killed}; rollbacks: {rollbacks}; "
    f"{len(failed)} of a bystander's writes failed, and its slowest took {max(seen)[0]:.1f} s",
)
