# E133. A script's weak table makes a malformed reply

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A script can make its shard write a malformed reply. The gateway drops the connection, and does so again for every RETRY.

Promise: P25, RETRY gets a result, ROLLBACK, INDOUBT or BADTOKEN. P49.

Trigger: the script returns `{map = t}`, where `t` has weak values, and Lua collects garbage while the reply is written. The script here arranges that moment, which is unlikely by chance.

**Cause.** `Replier::table` (script/src/convert.rs) counts a map's or set's keys, and then walks it. The walk allocates, so entries can go.

**Fix.** Maps, sets and `cmsgpack.pack` count their entries as they write them.

**Test.** `a_weak_table_is_written_with_as_many_entries_as_it_is_said_to_have`, and `E133_a_scripts_weak_table_makes_a_malformed_reply.py` in `tests/bugs/cases`.
