# B2. A credit ran behind a debit that was refused for its neighbours' sake

**How it showed.** A connection pipelined a debit, two heavy reads on its shard, and a credit. The worker died, and the gateway sent the run again. The debit got
"too much for one request", nothing halted, and the credit ran.

**Cause.** A repeat could not be refused whole, since its first attempt might still run. So each of its commands got the refusal as its own error.

**Fix.** A run of writes that is too much is always refused whole, and its slot records that. Every other attempt gets the same answer, so the gateway can send the commands singly.
A first attempt records it too. That also settles the suspicion that a client might believe a first attempt's `Invalid` while a second on the same link runs.

**Test.** `a_run_that_is_too_much_together_is_undone_whole`, in the worker. It used to require the wrong answer of a repeat.

**Cost.** One slot is logged for each such refusal.

**An independent attempt to break it.** A review followed a recorded refusal through a rollback, a tail's adoption and a reused slot, and found nothing.
