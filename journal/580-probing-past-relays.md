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

**A starved cluster.** At load averages of 200 to 300 on 23 cores, 256 nodes were healthy 7, 24 and 34 s after their start before these changes. After them it took 9, 12 and 28 s, and two runs were given up, after 25 and 90 s.
The load was others' and varied, so that shows no cause. But a process that is slow to take new links can lose a probe, and every heartbeat would then call it too. So the direct probes now begin only after 32 answered signs, not 8, which costs 3.6 s in the bug's case.
Gateways likewise begin no [probe](581-healthy-through-every-gateway.md) while a shard is out of service.
At load averages of 330 to 570, neither that build nor the one before these changes was healthy within 35 s, in two runs each. 144 nodes always were, within ten seconds.
