# A78. Killing one machine can keep a trade's credit and lose its debit

The independent check of the commit protocol found it on 3dcb6e1e, and so did that of mirrors.

**How it shows.** P2, P3, P4, P8: if a trade's credit survives, so does its debit, and a session is told exactly what it lost.

A player debits Ann on shard X, reads a price on shard B, and credits Bob on shard C. X's machine is then killed. That is the only fault, on three machines with 1 Gbit/s links and the default tuning. Bob keeps the gold, Ann has it back, and the session is told that it kept nothing.

Before the kill there is only use: no pause, no cut, no slow disk.
1. Somebody copies 16 MB of values on X. One of over 4 MiB ends X's stream (worker/src/mirrors/stream.rs, `MAX_PIECE_BYTES`) and makes X late. The mirror stops the old stream without asking X for a sign of life (mirrors/host.rs, `handle_stop`), and X then stands as UNBOUNDED until its new stream is recorded. The debit runs in that new stream.
2. Somebody runs a read-only script of about 0.2 s on B, so B's mirror makes an offer too, which commits.
3. The player's read, sent to B's cluster port, runs as the script ends. Another script keeps X busy meanwhile, which widens the window. The credit now commits before the debit does. The trade is repeated until that is seen, and the machine is then killed.

**Cause.** The read is given the part that B published last (dpr/src/mirror/source.rs, `seq_of_reply`), which is committed already, so its dependency on X is never checked. X's new mirror has the debit, but cannot offer it while a copy lacks the large value.

**Fix.** An operation whose request names one on another shard takes a part that was not yet published, even if it only reads (`Source::note_operation`). The mirror is sent an empty record for it. So an offer that was judged before the read cannot hold it, and any later one needs the debit's shard. A repeat from a receipt takes none, since it names its first attempt's version. [330](330-a-read-takes-a-part.md) has the choice, and the new checks.

**Cost.** With mirrors, a request that follows such a read at once waits for a round trip, as it does after a write.

**Test.** The model's flaw `a read takes no new part`, and `any_three_operations_are_safe_through_two_stopped_mirrors_and_a_new_stream`. On real processes: `A78_one_lost_machine_keeps_a_credit_without_its_debit.py`, `A78_every_kind_of_read_and_session_can_drop_a_debit.py`, `A78_a_credit_survives_its_debit_after_a_read_on_a_held_shard.py` in `tests/bugs/cases`.
