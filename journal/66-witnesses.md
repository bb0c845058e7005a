# Witnesses of the coordinator's store

**The problem.** At 13c9553 each node noted the highest committed version about once a second, with no sync ([62](62-moving-a-coordinator.md)). Outside
checks put four old stores past it: one 0.3 s old; one 9 s old, because the only worker that wrote the note was paused; one whose cut differed but had the
same highest version; and one from before a restart, which used a world-line twice and told a token that a lost write was committed. The contract now
says "by however little". So *something* other than the store must durably know of a change before anyone hears of it.

**Options.** Only the last was built. The others were argued, and the second was also searched in a small model.

1. *Roll forward from the logs.* A version that only read writes no block, so the disks cannot tell a lost write from a committed read.
2. *Three fixed witnesses, two of which accept every write to the store.* Safe. But it has no answer for one or two nodes or for the first mark, and leases
   would depend on the witnesses.
3. *Every worker syncs the mark before it passes a cut on.* A frozen disk would hold up its worker's clients, and a thousand machines would sync for each cut.
4. *Half of up to nine witnesses accept each change, and more than half accept the store before it is claimed.* The two groups overlap for any number,
   so one node and two nodes are no special case. Chosen.

The check comes *before* the claim. A refused store is then never written, and whoever moves the store's revision is known to have checked it.

**Two nodes, and one down.** A running leader needs one of the two, so it goes on, and after a second it makes the survivor the only witness. From then on the
survivor can also restart alone. The hard case is losing a node and the leader together. The survivor cannot tell that from "I was away, the other went on alone, and
the store was put back". No count of witnesses settles this; it is consensus among two. But a standby has other evidence: it has read the store every 50 ms, and has seen a
leader write to it. If no two reads were over 300 ms apart, the store cannot have been stopped, put back and started in between, so half are enough. That is the only
place where safety rests on a clock. What is left is a cold start with one of two nodes, neither of which had been dropped. It waits, and says for whom.

**What we got wrong first.**

- *Five witnesses, the lowest ids.* The story that cuts off three relays of six nodes took three of the five, and stopped every commit though half the machines were well.
  A rack would do the same. Now every node is a witness up to nine, and beyond that they are spread by the golden ratio.
- *"A witness with no mark counts for nothing."* One seed in 5,000 founded a cluster of four, lost a node for good and then the leader, before one survivor had been given any mark.
  It waited for ever. The record now lists the witnesses that have never had one. That also covers the first start on 13c9553's data, where the old note serves as a mark of number 0.
- *A witness can always answer.* After a blackout, with one disk wiped and one frozen, nobody led. A worker that has just started now says at once that its mark is no newer,
  and that counts toward "all have answered", but never toward the half that must have synced.
- *A slow answer will arrive.* A worker that hears no leader makes its link again after 100 ms, 200, 400 and so on, and each time the answer was lost with the link. With a disk that took
  250 ms, the takeover took 1.25 s. Being shown a mark now counts as hearing from the coordinator.
- *Drop whoever is silent* (found by reading). A leader that is cut off finds the others silent one after another, and could write itself in as the only witness. Its successor would
  then wait for it. Now half of the old and of the new must have answered within half a second.
- *Always shrink* (argued). With two copies on three nodes, dropping a node that is away would leave the cluster depending on both of the others. So there they stay three.

**What it costs.** Counted with `strace` at 76164fa, over about 76 versions of one client's writes to 12 shards:

| Nodes | Syncs of the store | Syncs of marks | For each change | Syncs of logs |
| --- | --- | --- | --- | --- |
| 1 | 148 | 154 | 1.04 | 308 |
| 3, with two copies | 125 | 384 | 3.07 | 836 |
| 12 | 127 | 1,138 | 8.96 | 430 |

So a change costs one sync of one sector on each witness, and two messages for each: at most nine and eighteen, at any size. The witnesses sync side by side, so a commit waits for one more
round trip and one more sync. Behind relays the answer also waits for a bundle, up to 5 ms. An idle cluster syncs nothing, and shows each witness its mark four times a second.
Grants wait up to 20 µs a worker for the change that they would share a packet with, and then leave without it. The time that this adds was not measured here.

**What it does not do.** Heartbeats skip the witnesses. Suppose that a deposed leader is paused, and the store is put back to exactly its last write. When it wakes it can grant leases to workers that
never heard of its successor, until any other worker joins it. It can announce nothing. And where an even number of witnesses or a single one is all there is, an emptied disk can take the only copy of a mark with it.

**How it is checked.** The simulator empties the store or puts it back two to eight changes, with the power on or off. With `trust any store` planted, that fails. Three more planted bugs have stories in
`sim/tests/old_store.rs`, beside those for two nodes and frozen disks.
