# 580. Probing past the relays

**Problem ([D176](bug-D176-with-relays-a-leaders-zone-loses-large-packets.md)).** With relays, nobody probed a path to the leader. A leader behind a bad uplink stayed, and every shard stopped.

| Option | |
| --- | --- |
| Time only relays outside the worker's zone | Argued. It needs the config's zones to match the faulty switch, and does nothing for a cluster with no zones |
| Every heartbeat always probes the coordinators | Argued. 1,024 workers would send each coordinator 5 MB/s on 2,048 links, which is what relays are there to save |
| The leader judges by the relays' probes alone | Argued. It would give way, but its successor could not tell which workers are behind the bad uplink |
| A heartbeat probes the coordinators only while a probe is lost on either hop | Built. A sound cluster pays only for the relays' probes, and the leader has the same evidence at every size |

A leader that most nodes cannot probe gives way, but does not call its own machine sick. If every path lost large packets, each leader in turn would otherwise cost a rollback. Giving way has a wait that doubles.

In the bug's case every shard confirmed writes again within 18 s of the case's start, with both machines of the zone named. Before, none had after 45 s.
