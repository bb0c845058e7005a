# B5d. The session port dropped a pipeline of large reads

**How it showed.** 64 `GET`s of 8 MiB for one shard, from a client that began to read two seconds later, lost the connection.

**Cause.** The run was refused as too long, and each of its commands was then sent as soon as the one before came back, with no regard to the unsent replies.

**Fix.** The rest of such a run starts as any other command does, so it waits for the backlog, and for the commit of replies that are withheld.

**Test.** `a_run_that_is_sent_singly_waits_for_its_client_to_read` in `crates/server/tests/gateway/replies.rs`.

**Cost.** None.

**An independent attempt to break it.** A review of a run that is sent singly, through a halt, a rollback and withheld replies, found nothing. Nor did the runs described under [A12](bug-A12-pops-lose-their-replies.md).
