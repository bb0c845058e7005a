"""If an action's command ends in a final doubt, `run` raises *ended*, which means "was not sent". Its debit is committed.

Promises: P68 ("not run" is said only when it is known), if a session expires in doubt, the doubt is final.
Trigger: a game server hears no reply for longer than `session_ttl`, here 2 s, while an action's debit is under way. A caller that
follows the table of errors starts a new session and runs the action again, and so debits twice.

The control sends the debit outside `run`.
"""

import threading

import tidemark
from rig.case import CONTROL, finish, need, no_scene
from rig.client import DURABLE, PORT, address, ask
from rig.cluster import Cluster
from rig.network import heal, nft

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--session-ttl", 2)
need(cluster.start(), "the cluster did not start")
session = tidemark.Client(f"redis://{address(0)}:{PORT}").session()
for _ in range(3):
    session.set("ann", 100)
    session.wait_committed()
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr {address(0)} ip daddr 127.0.0.1 drop; }}; }}")
threading.Timer(9, heal).start()
try:
    outcome = session.debit("ann", 30) if CONTROL else session.run(lambda action: action.debit("ann", 30))
except tidemark.TidemarkError as error:
    outcome = error
ann = int(ask("GET", "ann", port=DURABLE))
if ann != 70 or outcome == 70:
    no_scene(f"the debit was not left in doubt: it gave {outcome!r}, and ann has {ann}")
finish(not isinstance(outcome, tidemark.InDoubtError), f"the debit is committed, and the call raised {type(outcome).__name__}")
