# 582. Tunnels

**Problem ([D12e](bug-D12e-cut-between-two-nodes.md)).** Two machines are cut apart, and the rest have no room for their shards. No placement then lets both gateways use every shard.

| Option | |
| --- | --- |
| Pass the command to another node's gateway | Argued. Sessions, users, watches and receipts would all need a second path |
| A third worker passes on a link's frames unread | Built. A link may already delay its bytes, or break at any time, so no rule of safety changes |

| When to use one | |
| --- | --- |
| On every second attempt, once links keep failing | Argued. After any plain outage, half the links would come back as tunnels, and then depend on a third machine |
| Only while a probe through it is answered, and a direct one is not | Built. A worker that is dead or wholly cut off never gets one. The probes are large, so it also covers a wrong MTU |

A gateway looks for a tunnel once its links to a worker have failed for two seconds. It goes on telling the leader, which moves the shards as before if there is room. Two direct answers in a row end the tunnel.
Only a peer may ask for one, and only to a process in the view.

**A wrong guess.** At first any answer ended a run of failures. On a path that lost only large packets, no tunnel was then ever looked for.

**Another.** A host is not only a link that may be slow. Its pause delayed an abandoned write, so a tunnel now ends with its host's lease ([A138](bug-A138-paused-tunnel-host-passes-on-abandoned-write.md)).

**Measured.** Three nodes as processes. Both gateways confirmed writes to every shard within 16 s of the case's start, and a chain crossed the cut 4 s after the first was tried.

**Cost.** A second hop, on the third worker's event loop. Each gateway thread finds its tunnel by itself, so its first requests across the cut still time out.
Logs and mirrors take no tunnel, since they have other copies to turn to. Native clients take none either. `status` goes on naming the broken path.
