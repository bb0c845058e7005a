# B105. A long transaction forgets a script, and commits debits without their credits

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: "Each thread of a gateway remembers the last 500 scripts that it was sent, up to 4 MiB, so `EVALSHA` finds them on the same connection" (docs/commands.md, Lua). ioredis's `defineCommand`, and so BullMQ, send `EVAL` once and `EVALSHA` ever after, also in `MULTI`.

Trigger: no fault. A connection has run two scripts of 10 KB with `EVAL`, and `SCRIPT EXISTS` gives 1 for both. One transaction, on another worker's slot, then calls the debiting one 500 times and the crediting one 500 times. Every debit runs and is committed. Every credit gets `NOSCRIPT`.

**Cause.** `with_sources` (crates/gateway/src/data.rs) puts a whole copy of the source in every call, and silently stops once the copies come to 4 MiB. The rest go as `EVALSHA`, which works only if that worker happens to have the script compiled.

**Fix.** The annex has each source once, and the shard looks there whenever its engine lacks a script ([360](360-the-annex.md)). A request that would then be too large is refused whole.

**Test.** `a_long_transaction_has_the_source_of_every_script_that_it_names`, and `B105_long_transaction_forgets_a_script_and_runs_by_half.py` in `tests/bugs/cases`.
