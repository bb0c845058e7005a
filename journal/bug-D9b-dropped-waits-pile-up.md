# D9b. The Rust client keeps dropped waits

**How it showed.** While nothing committed, 1,000 sessions that each dropped one wait a frame took 456 MB in 1,000 frames.

**Cause.** A dropped wait stayed in the core until its commit came.

**Fix.** Once the abandoned calls may be half of a driver's calls, and at least 64, it ends the waits among them. So they take no more memory than the
calls that are wanted.

**Test.** `dropped_waits_do_not_pile_up_in_an_outage_and_the_others_go_on` in `crates/client/src/api/driver.rs`.

**Cost.** A constant amount of work for each dropped call, on average.

**An independent attempt to break it.** By reading, ending the abandoned waits leaves commands and wanted waits as they were.
