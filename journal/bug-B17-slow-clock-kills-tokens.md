# B17. A gateway whose clock is over a day behind kills live tokens

**How it showed.** A session sent one command through a gateway whose clock was behind by more than `--session-ttl`. Every gateway with a right clock then called its
new token expired, and so did that one once its clock was put right. The session could not learn what became of its uncommitted writes.

**Cause.** Each token was dated by the wall clock of the gateway that made it, and judged by that of the gateway that read it.

**Fix.** The cluster has a clock of its own (`wire/clock.rs`). A leader starts it, and workers and clients keep it running on their monotonic clocks. A new leader takes
it over from any worker that has it. A token carries its reading and expires by it, so a gateway that is ahead refuses no good token either, and one that is behind
accepts no expired one. The ages of replies still go by the wall clock, as in B7.

The clock ends when the leader and every worker have stopped at once. Only wall clocks can say how long that lasted, and that time must count. A token from before is then expired if
both its gateways' wall clocks and the latest among the workers', then and now, say so. So it is still refused early if every machine was far behind before the stop, which looks exactly like a long stop. So it is if
its gateway was far behind, and a machine is far ahead after the stop, which takes two wrong clocks.
[B41](bug-B41-one-wall-clock-decides.md) has since replaced that rule.
A token of an earlier release goes by the gateways' wall clocks until it is next used.

**Tests.** `a_token_lives_for_its_ttl_whatever_the_gateways_clocks_say` in `crates/wire/tests/encodings.rs`, and `crates/cli/tests/clocks.rs`, where the leader's machine runs under libfaketime.

**Cost.** Tokens have a new format, about 15 characters longer. There is a new message, which each worker and client gets every ten seconds. Nothing is stored.

**What was rejected.** Keeping a token's later date does not help a session that began at the slow gateway. Going by the stamp does not work in an idle cluster, where every token has the
same stamp. Storing the time would make an idle cluster write, so that a full or stalled disk could stop its reads.

**An independent attempt to break it.** On real processes, it suspended the leader's machine, and found [B21](bug-B21-suspended-leader-keeps-the-clock-behind.md). It also kept tokens alive, with a clock a year ahead, until their receipts and cut had gone. No write ran twice and none was called committed, since stamps and cuts refuse
such a token without a clock. A long stop expired a token. Rewinds and restores were only read. The early refusal above could also come in the moment before a new leader had heard from a worker with the old clock.

A second attempt showed that moment by running a gateway alone, and fixed it as [B23](bug-B23-new-leaders-clock-refuses-tokens.md). On real processes it also found [B22](bug-B22-jumping-clock-kills-tokens.md).
