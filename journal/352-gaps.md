# A gateway that was paused or cut off

**The problem.** A machine woke, and forwarded a `SET` that its client had long since repeated elsewhere and overwritten (A95). A cut-off one kept its cluster clients for ever (D119).

A *gap* begins when the view has gone unconfirmed for one lease, or the gateway has not run for that long. No shard can be taken from a machine sooner.

| Option for old input | Result |
| --- | --- |
| Refuse all that was read after a gap | Fails patient clients in every change of leader |
| Trust the poll's word of a hang-up | The pause may fall between the poll and the read, and a hang-up may wait behind unread input |
| Read until a poll brings no more, and drop writes if the client has hung up | Chosen, with the poll's word as well |

Three things were not obvious.

- The native client hears of the new owner, and resends, before the gateway has its turn. So it holds every request once it has been left unattended for a lease.
- After a cut, TCP delivers the write when it next retransmits, which may be long after the view is confirmed. So a connection stays suspect for as long again as the gap lasted.
  That still lost 7 of 10 keys with the case's `--cut`, because the hang-up is sent only once the write is acknowledged. So a suspect connection's first writes wait for 100 ms.
- A pipeline may be too long to read to its end. If the gateway was away for one and a half timeouts, its writes are refused until a reset has had time to come back.

**Sending clients away.** Closing their connections would make them resend pipelines that had run. `CLUSTERDOWN` is what Valkey says, and is given only to a command that has
not started. It begins four leases after the gap is *noticed*, so a machine that wakes asks first, and a change of leader causes none.

**Costs.** When the whole cluster is out for over 3 s, cluster clients get `CLUSTERDOWN` at once, and no longer wait out the timeout. A client that half-closes around a gap has its writes refused.
