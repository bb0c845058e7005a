# B902. A switchover to a clock that is ahead ends names early

**Fixed.** It was the rest of B630, and an independent tester of this round's fixes found it.

- **How it showed.** The standby's clock was two hours ahead. An order with an hour to live was sent again seconds after a switchover, and paid twice.
- **Cause.** Its outcome was dated by the old cluster's uptime, and judged by the new one's.
- **Fix.** A shard dates each outcome that it imports by its own cluster's uptime. Restores and standbys all import there. Carrying the old uptime over instead would not serve a switch back to an older cluster.
- **Cost.** A restored name lives its whole `seconds` again, however old it was. An imported outcome is logged twice, and its last line differs from the source's.
- **Test.** `an_imported_name_lives_its_seconds_whichever_cluster_is_older`.
