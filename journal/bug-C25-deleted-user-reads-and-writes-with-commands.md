# C25. A deleted user reads and writes with commands that it had parked

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A deleted user reads a value that was written 20 s after ACL DELUSER, and then overwrites it.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close. P86.

Trigger: before it is deleted, the user pipelines 100 reads of 1 MiB with more commands behind them, and reads no reply. Those wait, for as long as it likes, and run once it reads. A connection may have 16,384 of them. In Redis the connection closes at once.

**Cause.** Rights are checked as a command joins the connection's queue. `review_login` (gateway/src/access.rs) only sets `is_over`, which stops new commands from joining. `Connection::run` goes on sending the queue to the shards. Taking a right away has the same gap.

**Fix.** A deleted user's connections are dropped at once, with all that they hold. After any other change, each command that waits is checked again before it is sent: in a plain pipeline, in a run that goes singly, or for room for its reply. A script that waits is refused unless the new permit plainly includes its old one. `AUTH`, `HELLO` and `RESET` wait for a named user's earlier commands, which would otherwise have no user.

**Test.** `commands_that_wait_behind_unread_replies_lose_their_rights_with_their_user`, and `C25_a_deleted_user_reads_and_writes_with_commands_that_it_parked.py` in `tests/bugs/cases`.
