# B41. Once the cluster's clock had started again, one machine's wall clock decided at its gateway

**Found by** the author of the fix for [E53](bug-E53-short-jump-under-a-shorter-ttl.md), on real processes of acc411f. The entries of [B17](bug-B17-slow-clock-kills-tokens.md) and [B22](bug-B22-jumping-clock-kills-tokens.md) had admitted parts of it as costs.

**How it showed.** Three nodes were all killed and started again, one with its wall clock an hour behind. A token that was over 25 s old, with a TTL of 10 s, got `BADTOKEN` at two gateways and ran a debit at that one. That breaks P33.

In another run, both clocks of one node jumped two days ahead, so the leader replaced the cluster's clock. A live token was served at two gateways and got `BADTOKEN` at that one. That breaks P32. Nothing was lost or run twice.

**Cause.** A token of an earlier clock was expired only if both the gateway's wall clock and the latest among the workers' said so.
A gateway that was behind thus had a veto. A machine that was ahead supplied both readings.

**Fix.** Such a token goes by the middle one of the nodes' wall clocks, as it was then and as it is now (`WallClocks` in `crates/wire/src/clock.rs`, and `idle_ms` in `token.rs`).

- A worker sends a reading of its wall clock with each request for a lease. The leader keeps one for each node, for 30 s, and tells the middle one with the time, as it grants leases. It may fall as well as rise.
- A gateway's own wall clock only makes that more exact, if it is within a second of it.
- If two readings are in the middle, a token is served only if it is live by both, and refused only if it has expired by both. Otherwise the command waits. A reading from before the token was made does not count.
- When the leader starts or replaces a clock, older tokens and `SESSION NEW` wait until it has heard two nodes. One is enough if no other has joined by the time that it grants a lease, or if the others have been silent for a lease.
  A new leader that takes over a clock does not wait, unless its own wall clock is over 5 s from that clock's.
- A token of 253b789 has only its writer's wall clock for a date. Its age goes by the middle one too.

No wall clock causes a replacement, or ages a token of the running clock. That is what undid the first fix of [B30](bug-B30-jumped-clock-is-believed-after-restarts.md).

**What failed.** The first fix, e000844, sent the reading in a message of its own, and two of the simulator's stories failed with it. Both also fail without any fix, on other seeds, through faults of their own: [E65](bug-E65-story-draws-limits-that-no-copy-can-meet.md) and [E66](bug-E66-story-bounds-a-disk-whose-data-grows.md).
By reading, that fix could also have kept commands waiting with sound clocks: after any change of leader, behind a node that joined and then froze, and at a worker that got the time over 0.2 s late or kept a deposed leader's clock. Each now has a test.

**Tests.** `one_slow_wall_clock_does_not_keep_a_token_alive_after_a_stop` in `crates/wire/tests/encodings.rs` failed before the fix. The tests after it try a fast clock, every choice of one wrong clock of three before and after a stop, and too few clocks.
The leader's part has `a_leader_goes_by_the_middle_wall_clock_and_hears_the_nodes_anew_for_a_new_clock` and the two after it. The worker's has `a_time_that_comes_late_still_tells_of_the_wall_clocks` and the one after it.

On real processes, one of three wall clocks was an hour ahead or behind, the leader's or another's, and the cluster was restarted or its clock was replaced. In all eight runs, every gateway refused an expired token and served a live one.
Both of the first cases now pass, and so do the two scenes that undid B30's first fix.

With sound clocks, clusters of one, two, three and five nodes were upgraded from 253b789 and 539d363, killed, stopped, paused and restored, and run with a node away. Once a plain write worked, no `SESSION NEW` or older token was refused, and all of them together took 0.1 s at most.
3,000 seeds of the simulator were clean in each mode.

**Cost.** A request for a lease is about 9 bytes longer, and the time has one more field, in protocol 9. No message is added. Tokens keep their format, and are about 12 characters longer if the clock's first leader was ahead of the others.

If only two nodes are heard and their wall clocks disagree, a token of an earlier clock can get `TRYAGAIN` or `INDOUBT` at both, until the clock is put right or a third node is heard. Before, the gateway with the right clock served it, and in some cases both did.
Nothing can tell a short stop and a fast clock from a long stop and a slow one.

**Limits.** A node that serves alone is believed, now by native clients too, whose own clocks used to overrule it. So are most of the nodes, if they are wrong together. A token that is made while just two disagree is dated by the later one, and so can expire late after the next stop.
So can one that is made in the moment before the leader has heard the nodes, if a clock is ahead. A token of 253b789 is misjudged if the clock of the gateway that made it was wrong.

**An independent attempt.** A check ran about 67,000 token commands through 122 faults with sound clocks, and 35 faults with one clock an hour behind. None was misjudged. The independent check found [B56](bug-B56-right-clock-of-two-is-dropped.md), and judged the changed tests as strict as before.
