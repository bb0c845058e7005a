# B51. A repeat that pauses between two short writes is told that it did not run

**Fixed** by [journal 203](203-the-client-says.md), which doubts every write. The rest is as it was written while the bug was open, for a pause of over a second.
The author of the fix for [B43](bug-B43-repeated-write-told-not-run.md) found it by reading. It was later shown on real processes.

**How it showed.** 300 default ioredis clients on the session port each had two writes in flight, to two shards. Both committed, the replies were lost, the second shard went down and the connections broke.
The network then lost a tenth of its packets. In two runs, 9 and 8 of the second writes got `TRYAGAIN`, and were in the committed data. With no loss, none of 100 did.

**Cause.** ioredis repeats each command in a packet of its own. If the second is lost, it comes some 200 ms later, when the first has been committed and answered. The gateway then took it for new work.
The first pipeline lasted at least a second only on the other two ports.

**What was fixed.** It now lasts a second on the session port too, unless the session is halted (`gateway/repeat.rs`). The same two runs then gave no wrong answer.
`a_repeat_may_go_on_once_a_lost_packet_has_been_sent_again`, in `crates/server/tests/gateway/repeat.rs`, failed before that.

**Cost.** A new write in a connection's first second gets `INDOUBT` in place of `TRYAGAIN`, or of the `HALTED` behind it.
So `test_a_silent_shard_is_reported_before_the_client_gives_up_and_sends_again`, in `clients/stock`, now waits a second after its first commands. It requires the same errors.

**What is left.** The pause can be longer, on any port, if a packet is lost several times or the client is stopped. With two fifths of all packets lost, 2 writes of 300 got a false `TRYAGAIN`, against 53 before.
By reading, a shorter pause is enough for a false `HALTED` if the session halts during it, and one of the whole timeout is enough between long pieces.

**What was tried.** A late piece of a repeat has the same bytes and timing as a new write that is sent once the first is answered. So no length of time is enough, and only doubting every write of a library would do.
That was built. No library's write then ever got `TRYAGAIN`, or `HALTED` after a fault, which is [E62](bug-E62-long-writes-never-hear-halted.md) for every client. Seven tests of the gateway failed, and it was not kept.
Only go-redis, which needs it for [B53](bug-B53-go-redis-repeats-on-a-pooled-connection.md), pays that cost.

**What to do.** Use tokens, or [turn retries off](../clients/stock/README.md).

**Test.** `a_repeat_may_go_on_after_a_long_pause`, in the same file, is expected to fail.
