"""One ZADD whose scores are slow to parse holds its worker until it is killed, and other clients' writes fail.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client". docs/commands.md: a command "may do
only a few hundred milliseconds of work".

Trigger: one ZADD of 500,000 pairs, within the gateway's limits. Each score is a valid decimal of 32 characters that lies almost
halfway between two doubles. It needs no data, and no right but ZADD on one key.

With --control the score is as long, and easy to parse.
"""

from rig.case import CONTROL, finish_timed
from rig.loads import any_harm, harm_of

score = "1.2345678901234567890123456e-100" if CONTROL else "7.4109846876186981626485318e-324"
request = [("ZADD", "ladder", *[score, "ann"] * 500_000)]
finish_timed(*any_harm([harm_of("ZADD", [], request)]))
