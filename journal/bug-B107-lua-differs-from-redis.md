# B107. Four kinds of Lua script give other replies than in Redis

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** Scripts that run on Redis and Valkey fail half-way here, or store other numbers.

Promise: scripts are Lua 5.1 with cjson, "as in Redis", P49.

Triggers and causes, with no fault, in crates/script/src:
- cjson.encode of a table whose keys are ids or times of 2^31 or more raises "excessively sparse array", after the script's earlier writes. Redis gives an object (libraries/json/encode.rs, array_len).
- cjson.new() is cjson itself, so one instance's settings round the other's numbers (sandbox.lua).
- A script's own error "not enough memory" cannot be caught, and is reported as 128 MiB used (context.rs, examine).
- rawget(_G, "redis") is nil, so a script's test for its host fails (sandbox.lua, protect).

**Cause.** Each kind has its own, given above.

**Fix.** A table that is too sparse and has a key of 2^31 or more is an object. Each `cjson.new()` has its own settings. A lack of memory is learnt from Lua's allocator, and not from an error's text. `rawget` looks through a read-only view.

**Test.** `uncommon_scripts_give_what_they_do_in_redis`, and `B107_lua_differs_from_redis.py` in `tests/bugs/cases`.
