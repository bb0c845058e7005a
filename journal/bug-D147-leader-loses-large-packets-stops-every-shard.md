# D147. A leader that loses large packets stops every shard

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** If the leader's machine loses only its large packets, it keeps the lead, and no shard serves for as long as that lasts.

Promises: a machine that loses packets is named by `status`, and the cluster goes on without it, and P62 (with etcd, any one machine can be lost or cut off, and every shard commits meanwhile).

Trigger: five machines, 128 shards, two copies and etcd. The leader's loses every packet of over 1,400 bytes, as with a wrong MTU on its port.

**Cause.** The record no longer reaches any witness, so nothing commits and no lease is granted. But the leader gives way only if it *hears* too few nodes (`Roster::look` in leader/roster.rs, `Leader::is_isolated`), and heartbeats and joins are small. It goes on writing to etcd, so no standby claims. Rounds that stay unconfirmed (`Marks::round_wait`) are no reason to abdicate.

**Fix.** Each worker's heartbeat now and then sends [a probe of 9,000 bytes](460-health-by-work-done.md), and counts every echo as late while that is lost. So the machine is found sick.
A sick leader gives way to any coordinator whose machine's heartbeats it hears, where it used to need that machine's reports. A notice of a claim follows a probe, so such a machine cannot hold other claims off either.

**Test.** `D147_a_leader_that_loses_large_packets_stops_every_shard.py` in `tests/bugs/cases`. The story `a_machine_that_loses_only_large_packets_either_way_is_out_even_if_it_leads`.

**Cost.** About 5 kB/s each way between a worker and each of its two or three hearers.
