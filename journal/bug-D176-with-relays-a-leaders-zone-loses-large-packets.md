# D176. With relays, a leader whose zone loses large packets stops every shard

An independent check of the fixes found it on b2099de7. It is a sibling of D147 and E145.

- **Promise:** the contract's "Progress", and "A sick machine loses its shards". A zone that is wholly cut off costs one rollback.
- **Trigger:** six machines in three zones, with relays, as in any cluster of over 128 workers. The uplink of the leader's zone loses packets of over 1,400 bytes.
  No shard serves for as long as that lasts. Nobody is called sick, and `status` tells the operator to start the four sound nodes.
- **Cause (by reading):** a worker probes only its own relays (crates/membership/src/heartbeats.rs:302), and its lateness is that of the promptest (line 230). If one of the leader's worker's relays is in its own zone, its machine looks well, so it never gives way.
  With three zones that goes for two workers in three. Nobody probes the path from a relay to the leader, and with relays no `ProbeLost` is sent (line 307).
- **Repeated:** 4 of 4 with node 1 leading. It recovered once with node 2 leading. With no relays it recovers in about 20 s (4 of 4), and after a whole cut at once (2 of 2).

**Fix.** A relay now probes each coordinator, and tells its heartbeats if that is lost. A heartbeat that hears so, or whose own probe of a relay is lost, probes the coordinators directly, as in a small cluster.
A leader gives way once most nodes' probes of it have been lost for three seconds. Its successor then finds that zone's machines sick. [The options](580-probing-past-relays.md).

**Cost.** 9 KB each way between each relay and coordinator in every three leases. During such a fault, the heartbeats concerned have two links to each coordinator.

**Tests.** The story `with_relays_a_leader_whose_zone_loses_large_packets_gives_way`, and `D176_with_relays_a_leaders_zone_loses_large_packets.py` in `tests/bugs/cases`.
