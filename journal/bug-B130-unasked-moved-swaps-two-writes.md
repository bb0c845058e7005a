# B130. The unasked `MOVED` swaps two writes on one connection

An independent check found it. The fix of B125 brought it in: the release before passes the case.

**The promise.** The contract (Cluster clients): "a move parts nothing that was sent on one connection". It mentions the unasked `MOVED`, but only a connection that has sent
`TIDEMARK REDIRECT` accepts another order. [500](500-watches-outlive-their-worker.md) says that the exception is "kept to where the client has no order to lose".

**How it shows.** Default ioredis lists the slots. A node is added and takes a shard, and its worker later restarts. The listed owner is up all along. Once all is healthy, the client
calls `set(key, "old")`, and a millisecond later `set(key, "new")`, on the durable cluster port. Both go on one connection, and both get `OK`. For 12 to 15 of 20 clients the key
then holds `old`. Without the restart none does.

**The cause.** `correct_route` (`crates/gateway/src/cluster/admission.rs:110`) rests on two things that do not hold.

- It takes a client's list to be no older than its connection (`named_at`). But ioredis connects to a worker only when it first needs it, and by default never lists the slots again.
  So an old list does explain the command, and the client is not picking at random.
- A command that was read alone may have another just behind it. ioredis writes each call as it is made. The first gets `MOVED`, and is sent again on a new connection.
  The second is forwarded, since `told` allows only one `MOVED`, and so runs first.

**Fix.** A worker that has had the shard gives no such `MOVED`. Where one is given, no later command of that slot overtakes it on that connection.
[541](541-nothing-overtakes-an-unasked-moved.md) says why it could not go altogether, what that costs, and what is left.

**Tests.** `B130_the_unasked_moved_swaps_two_writes.py` in `tests/bugs/cases`, and `nothing_overtakes_a_command_that_was_redirected_unasked`.
