# D714. A log of renames takes most of a minute to load

**Open.** An independent tester of trades found it in 0.4.0. No fix has been tried yet.

- **How it shows.** After five million renames, a killed worker's shard took 37 to 50 s to load.
- **Cause.** The loader's threads wait for each other at every rename between their parts.
- **Likely fix.** Split a load by slot, so that no rename crosses.
- **Work-round.** A follower spares the load.
- **Test.** The case `D714_a_log_of_renames_takes_a_minute_to_load.py`, which is expected to fail.
