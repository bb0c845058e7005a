# B601. A token's stale read on a suspended machine is called committed

**Fixed.** An independent tester of sessions found it in 0.4.0, by reading. 0.3.0 has it too.

- **How it showed.** A machine was suspended with both its clocks still, and its shard failed over. It woke and gave a token the old value, and `SESSION WAIT` called that read committed.
- **Cause.** A read with no change and no dependency named the part that was published already. The mirror had offered that part, so the read was in the cut before it ran.
- **Fix.** Every operation takes a part that is not published yet, and `Shard::ran` asserts it. [1000](1000-what-a-part-names.md) has the options.
- **Cost.** A turn that only reads a shard now sends its mirror an empty record. A token's reply to such a read waits a round trip, as its other replies do.
- **Tests.** The model's property `no read is committed before it runs`, and the simulator's check of the same in `sim/orphans.rs`, with `a_read_that_is_committed_before_it_runs_is_caught`. On real processes, the case of B601.
