# C25. A deleted user reads and writes with commands that it had parked

**Open.** The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A deleted user reads a value that was written 20 s after ACL DELUSER, and then overwrites it.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close. P86.

Trigger: before it is deleted, the user pipelines 100 reads of 1 MiB with more commands behind them, and reads no reply. Those wait, for as long as it likes, and run once it reads. A connection may have 16,384 of them. In Redis the connection closes at once.

**Cause.** Rights are checked as a command joins the connection's queue. `review_login` (gateway/src/access.rs) only sets `is_over`, which stops new commands from joining. `Connection::run` goes on sending the queue to the shards. Taking a right away has the same gap.

**Test.** `C25_a_deleted_user_reads_and_writes_with_commands_that_it_parked.py` in `tests/bugs/cases`.
