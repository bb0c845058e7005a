"""A script can make its shard write a malformed reply. The gateway drops the connection, and does so again for every RETRY.

Promise: P25, RETRY gets a result, ROLLBACK, INDOUBT or BADTOKEN. P49.

Trigger: the script returns `{map = t}`, where `t` has weak values, and Lua collects garbage while the reply is written. The script
here arranges that moment, which is unlikely by chance.

--control uses an ordinary table.
"""

from rig.case import CONTROL, finish
from rig.client import attempt
from rig.users import login, start_guarded

SCRIPT = """local function heap() return collectgarbage('count') end
local t, keep = setmetatable({}, {__mode = ARGV[2]}), {} for i = 1, 10 do keep[i] = {} t[i] = keep[i] end local reply = {map = t}
local function cycle() local last, n = heap(), 0 while true do local x = {} n = n + 1 if heap() < last then return n end last = heap() end end
cycle() cycle() local n = cycle()
for i = 1, 10 do keep[i] = nil end
for i = 1, n - ARGV[1] do local x = {} heap() end
return reply"""
start_guarded()
dropped, again = 0, 0
for slack in range(40):
    client = login()
    call = (client("SESSION", "NEW"), "EVAL", SCRIPT, 1, "k", slack, "" if CONTROL else "v")
    if attempt(client, "SESSION", "DO", *call) == "connection: closed":
        dropped += 1
        again += attempt(login(), "SESSION", "RETRY", *call) == "connection: closed"
finish(dropped > 0, f"{dropped} of 40 scripts had their connection dropped, and so had {again} of their retries")
