# E175. A new leader keeps a worker's dead link, and closes its live one

The story `a_zone_that_has_most_of_the_nodes_can_be_lost_again_and_again` found it, once [probes](460-health-by-work-done.md) had changed which numbers links get.

**How it showed.** A zone with the leader and two of three relays was lost. The next leader then heard no witness for over a second and a half, and no shard served within the three seconds allowed.

**Cause.** A standby keeps every join until it leads, and learns only after two seconds that a relay has gone. It welcomed the joins in the order of their links' numbers, and each replaced the same worker's earlier one. So the dead link could come last.

**Fix.** It welcomes each worker's newest link last.

**Test.** The story `a_new_leader_keeps_the_links_that_workers_made_after_their_relays_stopped`.
