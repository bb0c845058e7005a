# D157. A full BullMQ queue can never be worked off

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** Once a BullMQ backlog reaches max_memory, its workers can finish no job, so the memory is never freed.

Promise: BullMQ works unmodified, P45 (at the memory limit, deleting works).

Trigger: producers outrun workers until one gets OOM. There is no fault.

The script here is a stand-in for BullMQ's.

**Cause.** Finishing a job is one script, which deletes the job and then appends a small event. Redis lets a script that has written run on. Here any growing command undoes the script, even if it has freed far more (crates/store/src/commands/scripts/host.rs, `call`, and crates/store/src/db/budget.rs).

**Fix.** At the limit a script is judged when it ends ([471](471-one-count-of-memory.md)). It stands if it has freed more than it added, or if it began by taking something and ends within the 2 MiB of slack. On a full disk it stands if it has freed more than it logged.

**Test.** `D157_full_queue_can_never_be_worked_off.py` in `tests/bugs/cases`. Also `a_script_may_add_to_a_full_store_only_while_it_drains_it`.
