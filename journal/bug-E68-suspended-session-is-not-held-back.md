# E68. A session on a suspended machine can lose more than a second's span

**Open.**

**Found by** reading, in the search for siblings of [B55](bug-B55-lease-outlasts-a-suspension.md). It is older than that fix. Only a scripted test has shown it.

**How it shows.** A session's operation is answered, and its gateway's or native client's machine is then suspended for 3 s with its monotonic clock standing still. The operation is still not committed when the machine wakes, because a disk has stalled or the whole cluster was suspended.
The session's next operation is sent at once. A rollback may then take both, which breaks P7. Nothing that was committed is lost, and the session is told exactly.

**Cause.** `Session::may_send` measures the age of the oldest uncommitted reply by the monotonic clock. A token's idle time goes by the wall clock too, so this concerns sessions that stay in one process.

**Why it is open.** No fix was run. To count the wall clock's gain as age would make every forward step hold sessions until their next commit, and for as long as a disk stalls. A step should cost only a round trip.
The cluster's clock could tell the two apart, after the confirmations of [B47](bug-B47-woken-gateway-runs-an-expired-token.md), unless [every machine was suspended](bug-B48-whole-cluster-is-suspended.md). There was no time to build and check that.

**Test.** `a_session_that_ages_while_its_machine_is_suspended_is_held_back_too`, in `crates/client/tests/core/lanes.rs`, is expected to fail.

**What to do.** Stop gateways and native clients before suspending their machines.
