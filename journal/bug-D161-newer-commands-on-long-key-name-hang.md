# D161. `BITFIELD_RO`, `PFADD`, `GEOADD`, `XDEL` or `SORT_RO` on a long key name hangs a worker

The independent check of data types found it on 3dcb6e1e.

**How it shows.** One BITFIELD_RO, PFADD, GEOADD, XDEL or SORT_RO on a key with a long name holds its worker until it is killed, or the cluster rolls back.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client", and P21. docs/commands.md: a command "may do only a few hundred milliseconds of work", and "Long names and values count by their bytes".

Trigger: a key whose name has 4 MiB (1 MiB is enough to get the worker killed), and one command of a few MB with many elements that change nothing. Two of them are reads.

**Cause.** Each looks the key up again for every element, which compares the whole name, and charges nothing for that. SADD, HDEL, ZADD and ZREM do charge `cost::reading(key.name.len())`. Under crates/store/src/commands: `Field::window` in bitmaps/fields.rs, `add_to_dense` in hyperloglog.rs, `geoadd` in geo/mod.rs, and `StreamMut::read` in streams/layout.rs (so also XACK and XCLAIM). For SORT, `key_beside` in crates/store/src/db.rs works out the first key's slot again for each element.

**Fix.** Every look-up of a key pays for its name in `Db`, and so does working out a slot ([470](470-charging-in-the-primitives.md)). The commands' own charges for that are gone.

**Test.** `D161_newer_commands_on_a_long_key_name_hang_a_worker.py` in `tests/bugs/cases`. The test over the whole command table, `crates/store/tests/charges`, guards the other commands.
