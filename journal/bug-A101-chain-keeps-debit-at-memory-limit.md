# A101. Near the memory limit, a chain can keep its debit and give nothing

The independent check of the documented limits found it on 3dcb6e1e, and so did that of chains, scripts, queues and messages.

**How it showed.** With 1 MB left on a worker, five buyers paid for a `COPY` of 5 MB, and none got it. A short `APPEND` to a long string failed alike.

**Cause.** The home guessed a step's memory from its words and from old news of the worker, and reserved nothing.

**Fix.** The check measures what the steps take, and that counts as used until they run. No step is then held to the limit. The guesses are gone. See [370](370-checking-a-chain-first.md).

**Tests.** `the_memory_that_a_step_will_take_is_kept_for_it`, and this bug's two cases.
