# E27. `status` quoted the old failure of a witness that had since gone

**How it showed.** Simulator seed 5000895 with `recover`, at 70b7443. A node's disk failed a sync, and the machine was then lost for good while two other witnesses restarted.
`status` went on saying that the node had "failed: simulated fsync failure", and advised starting "each that has not answered". It named none as such, so nobody was told which machine to replace.

**Cause.** A witness's last failure was kept until it accepted a record or joined again.

**Fix.** The failure is forgotten when none of the node's workers has a link. It costs nothing.

**Test.** `a_witness_that_failed_and_has_since_gone_is_named_as_one_that_has_not_answered` in `coordinator/witnesses/mod.rs` failed before the fix. The seed is clean with it.

**An independent attempt to break it.** By reading, the failure is used only for the words of `status`, so forgetting it changes no decision. It found nothing.
