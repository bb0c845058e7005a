# A685. An import from a replica deletes its only copy when the master restarts

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** During a second run from a replica, the master restarted with no data, and the replica followed it. The import deleted all 300,000 keys, and exited with 0.

**Cause.** Only the named server's `run_id` was compared. Replication replaces a server's data with no restart of its own.

**Fix.** Each source's role and replication id are noted as the first pass begins. They are checked between reading each batch and acting on it, and at both ends of a pass. A replica must keep its id and its link, since it keeps the old id while it loads. A master must stay one, and not have been promoted meanwhile. Its own id may change, as it does when it gets its first replica.

**Cost.** One `INFO` for each batch of up to 1,000 keys. The run waits while a replica's link is down, and ends after half a minute of that. **Tests.** The case A685, and `a_source_that_is_made_an_empty_servers_replica_stops_the_import`.
