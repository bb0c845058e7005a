# B632. An open order's key reads as absent, so `SET … NX` cancels it and it still runs

**Fixed.** An independent tester who followed other testers' leads found it in 0.4.0.

- **How it showed.** With no fault, 22 of 100 orders both ran and were cancelled by `SET key cancelled NX`.
- **Cause.** Only other orders asked whether a name was open, and the closing wrote over whatever was there.
- **Fix.** The open names are now with the store's holds. Any command that names such a key waits for the closing, in a transaction or a script too.
- **What it leaves.** `KEYS` and `SCAN` do not list the key yet. Another chain's step does not wait, since two chains could then wait for each other. No simple step can test that a key is absent.
- **Cost.** While a shard has an open order, each command there hashes its keys once more. A command on an order's key times out if that order's shards are down.
- **Tests.** `nothing_reads_or_takes_the_key_of_an_open_order`. `an_open_chain_keeps_its_name_through_a_move_and_a_deletion` now asks that the deletion waits, and flushes instead. On real processes, the case of B632.
