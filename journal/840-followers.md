# 840. Followers: taking the load out of a failover

A shard whose worker or machine failed was loaded from its files, which took 0.9 to 1.4 s at 42 MB and 4.6 to 5.9 s at 440 MB.
The targets were 150 ms for a killed worker and 0.8 s for a lost machine, at any size. [The design](../docs/design.md#followers) has the rules.

**Choice.** Moves and migrations always use a follower, which replaces both kinds of preload. Followers for a failover are **off by default**, since they cost the main job its rate. [930](930-followers-by-default.md) measured that again, and made them the default.

## How it is built

- The owner puts its committed position on each job, so a follower costs no packet. The host keeps the blocks that pass through it, and a disk thread applies them every 50 ms.
- The first read opens its files in the shard's queue and reads them outside it. Open files outlive a prune, so the deferred prune is gone, and the files are read once and not twice.
- The leader's choice is soft state, rebuilt from reports. An owner that hands a shard on keeps it as its follower.
- First reads, and a restarted worker's reading of its copies, run at niceness 10. What that gains by itself was not measured.

## What it gains

Six nodes, etcd and the generator had five cores, at 650,000 a second. Six such clusters ran side by side on a 32-core EPYC, with their cores 93 to 97% busy, which is far more than the 60% that the targets ask for.
The script is `scripts/followers-cost.py` at bb66945e. Its time limit cut off the first round and most of the second, and every run with a 100 ms lease. The host withheld 303 s of processor time in round 2, and 44 s in round 3. No answer was wrong.

| Longest wait on the failed shards, ms | Round 2 | Round 3 | A crowded machine, 300,000 to 400,000 a second |
| --- | --- | --- | --- |
| Worker killed, 42 MB | 296, 266 | 273, 212, 250 | 398, 377, 512, 427 |
| Machine killed; cut off, 42 MB | 846; 741 | 761; 763 | 773; 740 |
| Zone cut off, 42 MB | | 852 | |
| Drain, 42 MB | | 188 | |
| Worker killed, 440 MB | | 197 | 351 |
| Machine killed, 440 MB | | 720 | 821 |

The wait no longer grows with the shard. The worker's target is missed. One traced kill at 440 MB took 39 ms to admit the successor, 48 to commit its tail, 31 for the view, 42 to load and 59 to enter service.
After a killed worker, other shards waited up to 462 ms, and `healthy` took 3 to 12 s (22 s on the crowded machine), since the shards move back.

## What it costs

The main job on four nodes with two copies, on one 32-core machine with its generator, off and then on in each round. In round 1 the host withheld 968 s, and neither held the rate. It withheld 320 s in round 2 and 87 s in round 3.

| Rounds 2, 3 | Off | On |
| --- | --- | --- |
| Served of 6M/s | 6.00, 6.00 | 5.20, 6.06 |
| Reply p99, ms | 6.0, 6.5 | 2,458, 582 |
| Commit p99, ms | 79, 76 | 174, 156 |
| Cores: event loops | 15.5, 15.6 | 11.2, 12.3 |
| Cores: workers' other threads | 2.4, 2.4 | 6.9, 7.1 |
| Workers' resident memory, GB, for 3.9 of data | 6.0, 6.0 | 11.0, 10.8 |
| Peak, M/s | 6.47, 5.89 | 3.60, 4.89 |

I had guessed that applying on background threads would leave the loops alone. It takes 4.6 cores, 30% of the loops' time, and the loops then got less. The likely cause is that this machine has only three cores that are not pinned. A machine with idle cores was not measured.
Followers were on by default from 31974f7f until this was known.

## The rival: serving while loading

It was not built whole. bb66945e has its core, which sorts a shard's effects into 256 parts by key and builds a part on demand. Any block may hold a key's last change, so no key can be served until all are sorted. These are one thread's processor time on real files:

| | 42 MB | 440 MB |
| --- | --- | --- |
| Read and verify only | 13 to 18 ms | 106 to 118 ms |
| Also sort by key, and load receipts | 147 to 230 ms | 1.8 s |

Building all the parts then took 3.6 to 8.8 s, hardly more for the large shard, so the prototype has a fixed cost that I did not find. So with today's files it misses both targets, by a time that grows with the shard. To meet them it needs:

1. An index from key to blocks, stored with the log (a new format) or kept by the host, which must then parse every block as a follower does.
2. Snapshots that can be entered by hash, and receipts that load by session. No write may run before its receipt is known.
3. A check in each command that its keys are loaded, a way across renames, and a wait for `SCAN`, `DBSIZE`, expiry and snapshots.

## The successor's short log

A commit needs two of three copies, so the owner's own disk may lag, and its queue dies with the worker. The tail has only uncommitted blocks.
The leader now passes over a copy that the adopter found short. A short log is an error only if the shard has no other copy, or after 10 s. The first rule was the second failure, and a run on 128 machines met that after a lost zone.

## Checks, and what they found

The simulator compares each load that a follower finishes with a plain one. No data has differed. Receipts did, in three ways that are not logged and change no answer: a slot that an undo emptied, a chain's floor that an undo left raised, and the committed version in which a receipt was pinned. The comparison allows those.

- Dropped tombstones are not logged, so a follower would have kept them for ever. It drops those below the logged stamps.
- A follower that had only made its first read was called warm, and could then have to start over during the handover.
- Evening out began while the failed shards were loading, and so moved other shards. It now waits for them.

## Tests changed

- `a_zone_that_is_lost_while_a_shard_moves_inside_it_takes_no_commit_with_it` needs a slow first read, which is now half as many bytes. It first grew its shards for longer, and now takes the first three seeds that set its scene.
- The planted bug "move with no preload" is now "move with no follower".

## Left, in order of worth

1. Make followers cheap enough to be the default: profile the 4.6 cores, apply larger batches that skip overwritten values, and have them give way when cores are short as they do for memory. Measure on machines with idle cores.
2. A killed worker's 150 ms: open the next owner's streams while the tail commits, and start the successor before the kernel has freed a large worker.
3. Measure a 100 ms lease with followers, a zone at 440 MB, and a migration's pause.
4. A follower whose copy lags at the failure is passed over, though another copy could send it the rest.
5. A first read cannot be cancelled, and its memory counts only once it ends.
