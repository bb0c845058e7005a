"""Scripts that run on Redis and Valkey fail half-way here, or store other numbers.

Promise: scripts are Lua 5.1 with cjson, "as in Redis", P49.
Triggers and causes, with no fault, in crates/script/src:
  - cjson.encode of a table whose keys are ids or times of 2^31 or more raises "excessively sparse array", after the script's
    earlier writes. Redis gives an object (libraries/json/encode.rs, array_len).
  - cjson.new() is cjson itself, so one instance's settings round the other's numbers (sandbox.lua).
  - A script's own error "not enough memory" cannot be caught, and is reported as 128 MiB used (context.rs, examine).
  - rawget(_G, "redis") is nil, so a script's test for its host fails (sandbox.lua, protect).

With --control each script is a near twin without its trigger. The expected replies are those of Redis 7.0 and Valkey 9.1 on x86.
"""

from rig.case import CONTROL, finish, say
from rig.client import DURABLE, Client, answered
from rig.cluster import start_up

CASES = [
    (
        "return cjson.encode({[1700000000123] = 'sword'})",
        "return cjson.encode({['1700000000123'] = 'sword'})",
        b'{"1700000000123":"sword"}',
    ),
    ("cjson.new().encode_number_precision(3) return cjson.encode(123456)", "cjson.new() return cjson.encode(123456)", b"123456"),
    ("return #select(2, pcall(error, 'not enough memory'))", "return #select(2, pcall(error, 'not enough silver'))", 17),
    ("return type(rawget(_G, 'redis'))", "return type(_G['redis'])", b"table"),
]
start_up()
client, wrong = Client(DURABLE), 0
for script, twin, expected in CASES:
    reply = answered(client("EVAL", twin if CONTROL else script, 1, "key"))
    if reply != expected:
        wrong += 1
        say(script, "gave", repr(reply), "and not", expected)
finish(wrong > 0, f"{wrong} of {len(CASES)} scripts gave another reply than Redis's")
