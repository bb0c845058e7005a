# E4b. Clients that asked for much and read nothing halted a bystander

**How it showed.** While 600 connections each asked for 120 MB, a bystander's `INCR` waited for seconds, and in some runs got `TRYAGAIN`.

**Cause.** The worker built all 600 replies, and sent them over the links that the bystander shared, only for the gateway to drop each connection.

**Fix.** As for [A12](bug-A12-pops-lose-their-replies.md): a worker builds a long reply only when the gateway has reserved room for it, and finds a string's length without copying it.
A reservation must leave eight times its size free, up to 32 MiB, so shorter replies pass. The greedy requests that find no room get `TRYAGAIN` at their timeout.

That was not enough for collections, which a worker must walk to learn their length. 600 `LRANGE`s of 40 MB were all `Deferred`, and a bystander's `GET` of 200 kB timed out behind them.
So a client now keeps a queue of deferred requests for each limit on replies, and one that has room reserved does not wait behind the crowd that has none.
The queues take turns to go first. With the larger limits always first, transactions that read 120 MB kept the bystander out instead.

**Tests.** `a_long_request_with_room_for_its_reply_does_not_wait_behind_a_crowd_without` in `crates/client/tests/core/lanes.rs`, and
`clients_that_ask_for_much_and_read_nothing_do_not_occupy_a_worker` in `crates/server/tests/gateway/replies.rs`.

**Cost.** Clients that read nothing can keep another's reply of about their own size waiting, for up to a minute. They are then dropped.

**An independent attempt to break it.** A review of the deferred queues found nothing. A client that only writes could still keep a bystander's replies out, which is [D24](bug-D24-notes-of-shed-commands-pile-up.md).
