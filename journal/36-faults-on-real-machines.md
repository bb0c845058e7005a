# 36. Faults on real machines

**Problem.** On one machine, a lost disk or a cut cable is our own imitation of one. The promises had to be checked where the
faults were someone else's.

**Method.** `tidemark node` on five 2-core EPYC VMs, 40 shards, with etcd on three more. A ninth ran `tidemark chaos --cluster
GATEWAYS --seconds S --seed N`. A power loss dropped all unsynced writes. Each run was made once. The first three are of `790fc88`.

| Seed | Copies | Faults | Operations | Answered and lost | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | 200 s. Power loss of one server, of all, of an etcd member, and of everything at once. Partitions: one node, each way alone, between two nodes, an etcd member, and a minority of both. A pause. Slow disks, once with a power loss. Clocks 90 s fast and slow, with a power loss. 10% packet loss | 4.3M | 107,208 | 0 |
| 2 | 2 | 137 s. Three machines replaced by empty ones, in turn, healthy between. Then all five lost power | 2.3M | 26,397 | 0 |
| 3 | 1 | 60 s. Power loss of one, of two, of all, and of one with a slow disk | 1.2M | 58,290 | 0 |
| 4 | 2 | 60 s on 128 machines, as in [docs/scaling.md](266b-runs-on-many-machines.md) | 1.4M | 84,000 | 0 |

No session lost a stretch of over 899 ms. With `--cluster` the checker does not know when faults happen, so it judges neither how soon
the cluster recovers nor whether a rollback had a cause. In the first run we polled `status` as well. It was healthy within 2 s of each fault's end, with one
exception. When an etcd member came back from a
partition there was no leader for about four seconds. We took that for an election that it forced, and used `--pre-vote` afterwards,
but did not repeat the test.

**What did go wrong** was rollbacks that nobody had asked for.

- Twice in 20 minutes an idle cluster of 16 called one worker silent while its sibling was heard. The network lost packets, and two
  losses in a row at Linux's 200 ms outlast the lease. Links now resend sooner ([37](37-a-real-network.md)), and a worker whose sibling
  is talking gets three leases. It did not happen again with two workers a machine, in about six minutes of load.
- Once, on 32 machines of one worker each, after both changes. Clients' single connections stalled for up to a second in most runs while
  others on the same machine did not, so we suspect the same of this link. A worker had only one path to the leader.
  [43](43-no-rollback-without-a-fault.md) reproduces this and gives it two.
