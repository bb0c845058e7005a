# 658. A gateway records the lost writes that a late wait may be about

**The problem.** A first wait that may be a repeat was refused only for a minute after a rollback ([391](391-a-wait-that-may-be-a-repeat.md)). A client that came back after 65 s had a lost write confirmed ([A148](bug-A148-late-resent-wait-confirms-lost-write.md)).
The gateway had known of that write, and had thrown the knowledge away with the connection.

**Options.** These were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse every first wait while a rollback is on record | It is exact, but each new connection's first wait fails for a day |
| The same, but only from a host that lost a write | Any busy host loses one, so it costs nearly as much |
| Record only the losses of connections that have ended | In a partition the gateway sees no end, and a partition is what makes a client late |
| Drop the record when a wait reports the loss | That reply may go to a dead connection. Nor does the next wait on it show that the reply was read, as we [first thought](bug-A159-second-wait-erases-the-record-of-a-loss.md) |
| Have the record replace the minute | It ends with its process, and another gateway lacks it. A gateway that dies with the worker is the common case |
| **Keep the minute, and have each loss fail one later first wait from its host** | Chosen |

A wait that is refused in the minute uses up no record, since it may be another client's.
The first version passed the case, but lost the writes of a connection that was reset. A test of the gateway alone caught that.

**Cost.** For each ioredis or Lettuce connection that lost a write, at most one more first wait from its host gets `ERR`, perhaps much later. With no loss nothing changes.
A closed connection's uncommitted versions are kept until they are judged. The fault runner allows the late error only if another such connection may have lost a command.

**What is left.** Nothing says which connection replaces which, so A148 is narrower and still open.
