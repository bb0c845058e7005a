# A12. A pipeline of pops got its connection dropped, and the values reached nobody

**How it showed.** With no fault, 2,000 `INCR`s and then 400 `GETDEL`s of 1 MiB on the fast port lost the connection. 375 values were deleted and never delivered.

**Cause.** A reply's size is not known until it comes. The gateway could discard a read's reply but not a write's, so when its thread passed 256 MiB it dropped the connection that held most.

**Fix.** Room is found before a command runs. Every request of a gateway carries a limit on its replies. A shard undoes one that would pass it, and answers `TooLong` with the size that it met.
A slot records that refusal, so a late attempt cannot run. The gateway sends the commands again when it has reserved that much: out of the connection's 16 MiB ahead of their turn, or out of
the thread's 256 MiB when they are first in line. Limits of up to 64 KiB are not reserved. This replaces the discarding of reads, and is also the fix for B5a and E4b. `gateway/limits.rs` has the rules.

**Tests.** `every_value_that_a_pipeline_pops_is_delivered` in `crates/server/tests/gateway/replies.rs`, and `a_request_whose_replies_pass_its_limit_changes_nothing` among the worker's.

**Cost.** A request carries its limit in five spare bits, and there is one more outcome. A reply that is larger than its connection's recent ones and over 64 KiB takes a second round trip, as does any over about 1 MiB
that could not be reserved ahead, and the worker walks the value twice. With thousands of requests in flight the 64 KiB falls to 4 KiB. A command whose reply finds no room within its timeout gets `TRYAGAIN`.
Input, running commands and replies now have a bound each, so one thread may hold about 700 MiB at worst, where it held about 400.

**Not chosen.** Fetching a discarded reply again from its receipt. The worker would still build and send every reply, and keep them all.

**What was left.** Two ways to be dropped remained, which [A22](bug-A22-paused-client-loses-pops.md) removes.

**An independent attempt to break it.** A review followed `TooLong` through broken links, rollbacks, repeats and withheld replies, and found nothing. In the simulator, 1,400 seeds were clean with every reply limit forced to a few bytes and every connection's replies withheld. On real processes, 12 clients pushed and popped values of up to 1.5 MB against a model, with tokens, named libraries and the durable port, while workers were killed or paused and their links cut. Four runs, two of them at the memory limit, gave no wrong answer.
