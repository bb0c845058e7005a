# E11. A large cluster whose relays stopped first could lose answered writes

**How it showed.** Three of 3,000 random stops in the simulator ended in a rollback, after the fix of E1. All three had relays.

**Cause.** A relay ends with its worker, and finding another takes a second or more if several machines are off. A stopping worker could
spend all of its 4 s on that. One that joined again was no longer taken to be stopping, and could be made a witness just before it exited.
And a leader that heard nobody for that second gave up the lead.

**Fix.** A stopping worker with no leader dials the coordinators directly. The leader remembers that a process is stopping when it joins
again, and does not abdicate within 3 s of a stop, of its own takeover in a crowd, or of a moment at which the few
nodes that are left could commit.

**Tests.** `a_stopping_worker_that_has_no_leader_passes_over_the_relays` and
`a_worker_that_is_stopping_is_still_so_when_it_joins_by_another_relay`. The 3 s have no test of their own. The three seeds then passed,
and so did 1,500 stops of clusters with relays.

**Cost.** When a whole large cluster stops, its last workers each open a connection to every coordinator.

**An independent attempt to break it** was by reading, and found nothing. Only the same process keeps its mark of stopping, and each delay of an abdication ends by itself. The 3 s still have no test of their own.
