# E609. Raising `lease_ms` costs rollbacks until the leader has it

**Fixed.** An independent tester of earlier testers' leads found it in 0.4.0.

**How it showed.** While a longer `lease_ms` was rolled out, a paused worker cost a rollback on each node that already had it.

**Cause.** Heartbeats kept to the lease in their own node's config, so they spoke every 2.5 s to a leader that waited 0.6 s.

**Fix.** Each echo gives its coordinator's lease, and relays pass on the shortest. A heartbeat keeps to the shortest that it knows of.

**Cost.** A few bytes in each echo.

**Test.** `it_keeps_to_a_coordinators_lease_if_that_is_shorter_than_its_own`. On real processes, the case of E609.
