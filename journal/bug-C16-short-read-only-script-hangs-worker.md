# C16. A script of 88 bytes hangs its worker

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A script of 88 bytes escapes the limit on work: its worker hangs until it is killed, and other clients' writes fail.

Promise: a script that does too much work is undone and refused. P48, nothing that a client sends costs a rollback or harms another client.

Trigger: one EVAL_RO from a user who may only read. It fills a table with numbers that share a bucket only once the table has 262,144 of them.

**Cause.** The hook (script/src/hook.rs) runs between instructions, and takes one to cost a pass over the heap at most. But the instruction that grows a table inserts every key again, here 131,072 into one chain: Lua 5.1's `hashnum` has no seed.

**Fix.** A table of over 1,024 nodes places its keys by a secret, and a return no longer calls the hook for each tail call ([363](363-patching-lua.md)).

**Test.** `nobody_can_foresee_which_keys_of_a_large_table_collide_but_a_small_one_keeps_its_order`, and `C16_a_short_read_only_script_hangs_its_worker.py` in `tests/bugs/cases`.
