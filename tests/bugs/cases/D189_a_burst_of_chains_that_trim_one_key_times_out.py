"""With no fault, a burst of trades that each add to one capped stream times out.

Promise: INDOUBT is what "a fault gives" a write (the contract, Ports for stock clients; P38).

Trigger: 2,000 players each send one chain at once. It moves gold, and ends in XADD trades MAXLEN ~ 1000.

With --control the XADD has no MAXLEN. With --list the chain ends in LPUSH and LTRIM.
"""

import resource
import sys
import time
from collections import Counter

from rig.case import CONTROL, finish_timed, no_scene, say
from rig.client import Command, is_refused
from rig.cluster import start_fleet

PLAYERS = 2000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
fleet = start_fleet(3, 6, copies=2)
clients = [fleet.client(number % 3) for number in range(PLAYERS)]
clients[0].many([("SET", f"gold{number}", 100) for number in range(PLAYERS)])


def errors_of_burst(*record: Command) -> Counter[str]:
    began = time.time()
    for number, client in enumerate(clients):
        client.send(("MULTI", "CHAIN"), ("DEBIT", f"gold{number}", 1), ("INCR", f"gold{(number + 1) % PLAYERS}"), *record, ("EXEC",))
    replies = [[client.read() for _ in range(4 + len(record))][-1] for client in clients]
    errors = Counter(reply.split()[0] for reply in replies if is_refused(reply))
    say(f"{record}: {time.time() - began:.1f} s, errors: {dict(errors)}")
    return errors


uncapped = [("XADD", "trades", "*", "gold", 1)]
capped = [("XADD", "trades", "MAXLEN", "~", 1000, "*", "gold", 1)]
if "--list" in sys.argv:
    capped = [("LPUSH", "recent", 1), ("LTRIM", "recent", 0, 99)]
if errors_of_burst(*uncapped):
    no_scene("even chains with no trim timed out")
errors = errors_of_burst(*(uncapped if CONTROL else capped))
finish_timed(errors, f"{errors.total()} of {PLAYERS} chains got an error, in worldline {fleet.status()['worldline']}")
