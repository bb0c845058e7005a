# D48. Dropped `resume` futures piled up in an outage

**Found by** reading. It is what the fix of [D9b](bug-D9b-dropped-waits-pile-up.md) left.

**How it showed.** In a test, 640 confirmations were asked for and dropped while no worker answered, and the client's core kept them. A `resume` asks for one if it cannot judge its token alone.

**Cause.** Of the abandoned calls, a driver ended only the waits for commit, and not even those that were waiting for a confirmation first.

**Fix.** It ends every abandoned call that has no command (`end_waits` in `crates/client/src/core/requests.rs`). The others that wait for a confirmation go on waiting for it.

**Test.** `nor_do_the_confirmations_and_pauses_of_dropped_resumes` in `crates/client/src/api/driver.rs`. It failed before the fix.

**Cost.** None beyond D9b's.

**An independent attempt.** On real processes, 300,000 dropped resumes took 174 MiB in acc411f, and take 5 MiB now.
