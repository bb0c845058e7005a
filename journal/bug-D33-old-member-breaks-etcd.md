# D33. One machine's old disk breaks etcd, and the cluster stays down

**How it showed.** In a review of [A1](bug-A1-old-disk-votes.md) and [A2](bug-A2-one-lost-disk.md), with the guide's three machines. One was down for a few seconds, another came back from a snapshot, and their two members of etcd elected a leader.
In 4 rounds of 12, etcd then took no more writes, or had two leaders in one term. Nothing was lost, but no coordinator could lead until an operator emptied etcd. The contract says that none is needed.

**Cause.** Raft assumes that a member keeps its disk. The witnesses allow for a store that has gone back, but a coordinator still had to be able to write to it.

**Fix.** The witnesses' rules trust no store, so a coordinator can do without one (`coordinator/fallback.rs`).

- When most coordinators have known no leader for ten seconds, one whose store fails claims with a store in its own memory. That begins as whatever it last read, so it is only an old or empty store.
  One coordinator alone must not decide this, or a partial partition would have two take the lead in turns.
- A leader tells the other coordinators whenever a swap succeeds. A standby whose store does not show that leaves it alone.
- Such a leader tries to write its record to etcd each second. Once it has, it steps down, and the next claim is an ordinary one.

No cluster is founded or upgraded so, and a copy of a cluster never does it. A standby that waits for a rival's claim also used to blame the witnesses, and advised starting a node with an empty disk. It now says that it is a standby.

It needs two copies, and `up` never does it ([A26](bug-A26-old-disk-while-etcd-is-down.md)).

**Tests.** `sim/tests/broken_store.rs`. `the_witnesses_alone_carry_the_cluster_until_a_broken_store_works_again` also plants the old behaviour, and requires that to fail.
On real processes, etcd broke in 9 rounds of 49. Each time the cluster served again by itself with nothing lost, and was healthy once etcd had been emptied.

**What failed.** A random sweep of broken stores found that two coordinators deposed each other for ever if each read a half of a split store that named it as the leader, since it then claimed at once.
One that has been deposed now waits half a second for its successor's word.

**Cost.** Two new messages between coordinators, of which the leader sends ten a second to each. With etcd broken, the cluster is down for ten seconds first, and again at each change of leader. If etcd breaks between
`tidemark rewind` and the first read of that store, and the witnesses can vouch for their record, the cluster goes on from that record and the rewind is overwritten.
If that leader has gone by the time etcd works, the coordinator refuses the rewound store, as [one that was given up](bug-A20c-abandoned-rewind-of-two-nodes.md).
It also serves a snapshot of every disk while etcd is out of reach, which is the open bug [A29](bug-A29-snapshot-while-etcd-is-down.md).

**What was passed over.** Never waiting for etcd would remove those ten seconds, but would change every takeover.

**An independent attempt.** It found [A26](bug-A26-old-disk-while-etcd-is-down.md) and [E29](bug-E29-deposed-leader-overwrites-etcd.md). No random run of the simulator had reached this code, since no fault lasted ten seconds. Now one seed in seven, if it is a storm with
two copies and a shared store, waits only a second, and has that store cut off, made read-only or split all through its other faults. No such run has lost a write or given a wrong answer. Four of about 17,000 did not heal in time, and showed two flaws in the new fault:
it could split the store before the cluster was founded, so that each half founded one, and it counted as over while its last write still hung.
On real processes, etcd lost its quorum under load on the durable port, and then came a killed or paused leader, an old disk, a blackout or an etcd that came and went. No counter fell or repeated, and the cluster went back to etcd whenever that worked again.
A rewind just before etcd stopped was undone, with nothing lost. That stays: the witnesses could vouch for their record, so there was nothing to give up, and to honour the rewind later would lose confirmed writes. The upgrade was only read.
