# 240. Sick machines

**Problem (D79).** At 496776a a node that paused for 0.9 s in every 3 got its shards back each time, and cost seven rollbacks in 50 s. One that lost 40% of its packets kept its shards.
e20c5aa timed round trips between event loops. That emptied fifteen machines that were merely full, and once it excused those, it missed real loss.

## What to measure

| Evidence | |
| --- | --- |
| Gaps in a worker's reports, seen by the leader | Argued. It misses a steady delay, and blames a long script |
| How long a lease takes to be granted | Argued. It includes the store, and the worker's own event loop |
| How long the heartbeat waits for its echoes | Built. Its thread does nothing else, and a pause, a delay and a cut all show in one number |
| The heartbeat's retransmissions, as the kernel counts them | Added to that number, at 150 ms each |

The heartbeat takes its promptest hearer, since any one may be sick itself. The leader compares each machine with the median, so that a starved cluster blames nobody.
One stall counts for a lease at most, so it takes three to make a machine sick. That would allow three rollbacks, so a second silence that costs one is enough too.

**Wrong guesses.**

- Waiting alone caught 40% loss in the simulator, which resends after 200 ms. A real run never did, since this kernel resends a small packet within tens of milliseconds.
  The busy links still suffered: reply p99 was 1.8 s. Only the count of retransmissions showed it. The simulator has no such count, so only real runs and a unit test check that part.
- A heartbeat at first ignored any hearer on its own machine. A node whose two relays were its own and a sick one then blamed itself. Now only its own coordinator is ignored.
- Moves at first had six seconds before a rollback took the shards. A sick leader then took over ten, since its successor began that time afresh. They now have 4.8 s, or 3 s under a new leader.
  Over 24 seeds each with 40% loss, the machine was out after 4.1 to 9.6 s, and after 5.2 to 9.3 s if it led. The price is a rollback for a sick machine whose shards are too large to move that fast.

## Measured

Nine nodes as processes, with etcd and 6,000 checked operations a second. It was a debug build on a machine that others kept full, and each is one run.

| Fault | Rollbacks | |
| --- | --- | --- |
| Paused for 0.9 s in every 3, for 22 s | 2 | Out after the second pause |
| 40% of its packets lost, with waiting alone | 0 | Kept its shards. Commit p99 was 295 ms |
| The same, with retransmissions | 0 | Commit p99 was back under 80 ms after 7 s |
| 20% lost | 0 | No copy was left on it after 8.2 s |

Each had its shards back about 40 s after it was mended. In the simulator, a worker whose event loop is held for 240 ms in every 250 is not blamed in ten minutes.
Six real nodes ran 200,000 operations a second on two shared cores for ten minutes, with a reply p99 of 324 ms. No machine was called sick, and nothing rolled back.

## What is not done

- **There is still more than one rule for failure.** Sickness replaced the doubt about slow links, but the roster still waits for 1, 3, 5 or 15 leases by what it hears.
  e20c5aa's [single rule](191-one-rule-for-failure.md) needs every message on two paths, which doubles the leader's traffic.
- A sick machine still relays for others, and its gateway still serves. It also stays a witness unless it is a second late, which a majority hides.
- Only the leader remembers a stay. A machine that pauses seldom can cost two rollbacks under each new leader.

## Tests that changed

Three stories in `bad_links.rs` required exactly one rollback for a machine that is too slow for a lease. Its shards now move first, at no rollback, so they allow one or none.
Each still requires that it owns nothing. A new story requires exactly one where the move is not made.
