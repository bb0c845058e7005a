# E5b. `status` blames the witnesses when etcd is out of space

**How it showed.** With etcd's `NOSPACE` alarm raised, `status` said that the coordinator waited for witnesses, though every node ran.

**Cause.** Reads still worked, so each new claim replaced the store's error with its own excuse, and kept that for the five seconds that its write took to fail.

**Fix.** The coordinator remembers why its last write failed, and gives that for as long as it keeps trying (`coordinator/write_failure.rs`). While a first write is out, it says so.

**Test.** `status_quotes_an_etcd_that_is_out_of_space_and_goes_on_doing_so` (`machines.rs`).

**Cost.** None.

**An independent attempt.** By reading only, against the new steps of a claim: the failed write is still what `status` gives. Nothing was found.
