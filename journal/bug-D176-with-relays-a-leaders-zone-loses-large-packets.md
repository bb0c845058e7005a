# D176. With relays, a leader whose zone loses large packets stops every shard

**Open.** An independent check of the fixes found it on b2099de7. It is a sibling of D147 and E145.

- **Promise:** the contract's "Progress", and "A sick machine loses its shards". A zone that is wholly cut off costs one rollback.
- **Trigger:** six machines in three zones, with relays, as in any cluster of over 128 workers. The uplink of the leader's zone loses packets of over 1,400 bytes.
  No shard serves for as long as that lasts. Nobody is called sick, and `status` tells the operator to start the four sound nodes.
- **Cause (by reading):** a worker probes only its own relays (crates/membership/src/heartbeats.rs:302), and its lateness is that of the promptest (line 230). If one of the leader's worker's relays is in its own zone, its machine looks well, so it never gives way.
  With three zones that goes for two workers in three. Nobody probes the path from a relay to the leader, and with relays no `ProbeLost` is sent (line 307).
- **Proposed fix:** with zones, leave out hearers in the worker's own zone, as those on its own machine are, and take the third relay in their place. A leader should also give way when most nodes' or relays' probes of it are lost. `is_leaders_fault` (leader/failures/cut_off.rs:53) only refrains from blaming them.
- **Repeated:** 4 of 4 with node 1 leading. It recovered once with node 2 leading. With no relays it recovers in about 20 s (4 of 4), and after a whole cut at once (2 of 2).

**Test.** `D176_with_relays_a_leaders_zone_loses_large_packets.py` in `tests/bugs/cases`.
