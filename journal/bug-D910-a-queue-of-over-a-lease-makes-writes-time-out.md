# D910. A queue of over a lease makes a third of all writes time out

**Fixed.** Found by an independent tester of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), which caused it. No release had it.

**How it showed.** 300 clients each set 12 KB at a time over a link of 20 Mbit/s between gateway and worker, which is a queue of 1.5 s. In 20 s, 2,108 writes ran and 926 got `INDOUBT`. Before that rule, 4,331 ran and none failed.

**Cause.** The margin grew only after two slow answers, each of which took a whole queue. Meanwhile every request was refused as late, and crossed the link again. The refusals also made the queue swing, and the margin followed its low points.

**Fix.** It has three parts. 4,325 writes now run, and none fails.

- While a question waits, the time in which replies keep coming on its link lengthens the margin at once. A silence of 100 ms adds nothing, and one of 400 ms ends the count, so neither a pause nor its backlog counts.
- The longest delay is believed for twice its length, unless a quick answer comes.
- A worker keeps late requests from 128 bytes, and not only from 16 KiB.

A small model of the queue chose them. It gave these timeouts in 20 s:

| Queue | 1.5 s | 2 s | 2.5 s |
| --- | --- | --- | --- |
| As it was | 1,103 | 1,808 | 2,547 |
| Keeping small requests | 0 | 724 | 2,035 |
| That, and counting replies | 0 | 354 | 689 |
| Counting replies, and believing the longest | 101 | 830 | 1,261 |
| All three | 0 | 0 | 240 |
| All three, but counting only refusals | 0 | 354 | 392 |

A window of bytes in flight would avoid every refusal. It was not tried, since it must begin small, which would slow each burst on a fast link.

**Cost.** A burst onto an idle link is still refused once. So if it takes over about 2.4 s to cross, some of it times out, where the limit was 3 s. The index of late requests may take about as much memory again as their 64 MiB.

**Test.** [`a_queue_that_moves_lengthens_the_margin_at_once_and_a_pause_or_its_backlog_does_not`](../crates/client-core/tests/core/late.rs), [`a_queue_that_has_shrunk_is_believed_for_twice_its_length`](../crates/client-core/src/worker_clock.rs) and [`a_write_that_was_late_need_not_cross_the_link_again`](../crates/worker/src/tests/late.rs).
