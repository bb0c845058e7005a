# A101. Near the memory limit, a chain can keep its debit and give nothing

**Open.** The independent check of the documented limits found it on 3dcb6e1e, and so did that of chains, scripts, queues and messages.

**How it shows.** Promise: a chain is whole or absent, "also at the memory limit" (P73). docs/clients.md excuses a step that copies or pads.

Trigger: no fault, and one client. A worker of 32 MiB has about 1 MB left. Each chain takes 30 gold, and then copies a template of 5 MB, or pads a string with SETRANGE.

**Cause.** The check at a chain's start (crates/worker/src/chains/room.rs) reserves nothing, and knows no stored size. A later step's OOM pays nothing back.

**Test.** `A101_a_chain_keeps_its_debit_at_the_memory_limit.py`, `A101_chain_keeps_its_debit_when_a_small_step_gets_oom.py` in `tests/bugs/cases`.
