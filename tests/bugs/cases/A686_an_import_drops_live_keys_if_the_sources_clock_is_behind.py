# Expected to fail: open bug A686.
"""If the source's clock is behind, the import leaves out keys that have minutes to live, calls them verified, and exits with 0.

Promise: operations.md, Import: once it exits with 0, "All is then committed, and has been compared with the source" (P183, P181).

Trigger: the clock of Redis's machine is ten minutes behind. Its keys have five minutes to live. The cluster's clock is right.
The import may fail, but must not succeed without them. In the control every clock is right.
"""

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, Client, ask, call
from rig.cluster import start_fleet
from rig.processes import spawn

SOURCE, keys = PORT + 2000, [f"login:{number}" for number in range(100)]
fleet, clock = start_fleet(1, 4), ["faketime", "--exclude-monotonic", "-f", "+0" if CONTROL else "-10m"]
spawn([*clock, "valkey-server", "--port", SOURCE, "--save", "", "--dir", TMP], f"{TMP}/source.out")
need(until(lambda: ask("PING", port=SOURCE) == "PONG", 20), "the source did not start")
source = Client(SOURCE)
need(set(source.many([("SET", key, "player", "EX", 300) for key in keys])) == {"OK"}, "the source took no keys")

code, output = fleet.run("import", f"redis://127.0.0.1:{SOURCE}")
left, copied = source("TTL", keys[0]), call(0, "EXISTS", *keys)
finish(code == 0 and copied != 100, f"the import exited with {code} ({output.splitlines()[0]}). The target has {copied} of 100 keys, which have {left} s to live")
