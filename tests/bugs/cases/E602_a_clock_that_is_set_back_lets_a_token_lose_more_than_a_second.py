# Expected to fail: open bug E602.
"""Promise 5: of two answered operations that a session loses, neither was sent more than max_loss_ms after the other's reply.

The promise assumes agreeing clocks only "if a token moves between gateways". This token stays on one connection, and every
machine has the same clock. Yet it loses two operations that were 2.5 s apart.

Trigger: the wall clock is set back by 3 s, while a token's write waits for a machine that has just been paused. The lease is 5 s.

--control leaves the clock alone. It needs libfaketime.
"""

import signal
import time
from glob import glob
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, say, until
from rig.client import PromptClient, is_refused, next_token
from rig.cluster import Fleet, settle
from rig.processes import signal_all
from rig.slots import key_on

SHARDS, PAUSED = 3, 1

library = need(glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "faketime is not installed")[0]
clock = Path(TMP, "clock")
clock.write_text("+0\n")
faked = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={clock}", "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
fleet = Fleet("fleet", 3, {"lease_ms": 5000}, shards=SHARDS, copies=1).start(wrapper=faked)
settle(fleet)
ann, bob = key_on(fleet.shards_on(PAUSED)[0], SHARDS), key_on(fleet.shards_on(2)[0], SHARDS)
machine, player = fleet.processes(PAUSED), PromptClient(0)

player("SET", ann, 100)  # An idle shard saves its first write at once, and the next after 50 ms.
time.sleep(0.01)
token = next_token(player("SESSION", "DO", player("SESSION", "NEW"), "DEBIT", ann, 30))
answered_at = time.monotonic()
signal_all(machine, signal.SIGSTOP)
Path(TMP, "next").write_text("+0\n" if CONTROL else "-3\n")
Path(TMP, "next").rename(clock)
time.sleep(2.5)
apart = time.monotonic() - answered_at
credit = player("SESSION", "DO", token, "INCRBY", bob, 30)
say("the credit got", credit if is_refused(credit) else credit[1])
token = token if is_refused(credit) else credit[0]

told = until(lambda: str(reply) if str(reply := player("SESSION", "INFO", token)).startswith("ROLLBACK") else None, 30)
need(told, "the debit was not lost")
finish("kept=0 issued=2" in told, f"the credit was sent {apart:.1f} s after the debit's reply, and the session is told {told[:36]}")
