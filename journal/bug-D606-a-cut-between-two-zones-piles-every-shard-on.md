# D606. One cut between two zones piles every shard on the third, and all writes get `OOM`

**Fixed.** An independent tester of the leader found it in 0.4.0.

**How it showed.** After a plain cut between two zones, both were emptied into the third, and every write got `OOM`.

**Cause.** Each end was named by two gateways, and such moves skipped the check of room.

**Fix.** Only one end is left out, and only while the core has room. A shard that must leave, or that escapes a sick machine or a bad disk, still goes only to a worker that it fits on.

**Cost.** Where there is no room, requests stay in tunnels, and a shard stays on its slow machine.

**Test.** Its case in `tests/bugs/cases`. `tidemark sim --half-broken` counts the machines that are emptied.
