# 860. Queues stay at the client

**Problem ([D106](bug-D106-full-links-look-sick.md)).** Heartbeats, reports and logs queued behind load. A full link made a machine look sick, and a slow handover became a rollback. Packets also grew with the number of clients.

## What was built

| Part | Choice | Passed over |
| --- | --- | --- |
| Slowness | A sick machine is evicted only if it is cut off, or an owner's loop is silent for a grace. Three machines, or 2%, are emptied at once | Waiting for ever for a silent loop too: it holds no lease, so its shards are down anyway |
| Order in a process | A poll reads 256 KiB of requests at most, and every other link in full | Sorting events, which shortens no turn |
| Marks | DSCP and `SO_PRIORITY`, by `Class` | A link of its own for snapshots. Their jobs must stay in order with the log's, so they are slowed instead |
| The signal | Echoes on the log's links, to two hosts in each 50 ms, only under load | The time to persist: a slow disk would slow replies. Heartbeats: relays hold their echoes. The kernel's round trip: delayed acknowledgements |
| The gap | Links, divided by a bound on batches that falls from 40,000 a second to 1,000 as the delay nears 10 ms | A budget in each client, which needs a setting |
| The bytes | One share for each link, of requests and replies together | Refusing with `Busy`, which sends each request twice |
| Where requests wait | In their lanes, so a timeout is not in doubt, and trunks and two hops need nothing | In the link's buffer |

[583](583-overload-by-work-finished.md)'s excuse by work finished is gone. Requests and chains now share `admit`, and `Busy` has a reason that sets the first pause. What shows only once a request is tried is still in `shard/refusals.rs`.

## Measured

Six nodes as processes on five cores, with assertions on, one run of 12 s each. Each node's outgoing link had 50 Mbit/s (`tc` htb). The main job had states of 600 to 900 bytes, and was offered ten times what those links carry.

| Build, queue | Served a second | Commit p50/p99, ms | Worst second, served |
| --- | --- | --- | --- |
| 379a4245, `pfifo` | 43,100 | 385/885 | 27,000 |
| 71c32c15, `pfifo`, which ignores marks | 46,300 | 236/465 | 41,000 |
| 71c32c15, `pfifo_fast`, which honours the first class | 45,800 | 83/224 | 43,000 |
| 06da36c9, `pfifo` | 46,900 | 281/444 | 33,000 |

None had a verdict or a rollback. With only one link capped, at 20 Mbit/s, 379a4245 called that machine sick.
When processors are what is full (`overload.py native:3`, two cores for six nodes), the old build, the classes alone and all of this served 1.07, 1.08 and 1.22 of their peaks, with a commit p99 of 385, 385 and 365 ms. That is within the noise.
With 100 clients of three nodes at 300,000 a second, packets fell from 92,000 a second to 80,000, and reply and commit p99 from 225 and 319 ms to 65 and 163. Other changes lie between those two builds.

## What failed

- **Growing by a tenth after eight prompt rounds** made the queue swing, and a model had heartbeats late 37% of the time. Growth now speeds up gradually.
- **Giving up after ten late rounds at a quarter of the rate** gave up while a deep queue was still emptying.
- **Counting refusals as work** made requests look cheap after a lapsed lease, and the next grant flooded the link.
- **Going by each echo.** On 128 machines, one on a crowded host had a delay that hovered at the target whatever its load. It was held to a tiny share for 105 s, and replies took up to 101 s.
  A model had shown that (49% served), and we had wrongly judged it too narrow a case. The throttle now goes by the least of four echoes, which gives 97% in that model. A machine that goes on throttling where others need not is emptied.
- **Going by that least alone** let bursts grow, since the queue emptied between them. The average less 35 ms counts too.
- **A rate with no window.** While replies queued, requests gathered behind the link's four batches and arrived at once. A client now has 60 ms of its rate unanswered at most.
- **A fixed, higher limit on a throttling machine's lateness.** A sudden tenfold load leaves four seconds of backlog. The first seven seconds are now forgiven, and a single wait under 150 ms is no lapse.
- **Judging a vain throttle by the rate at its start.** A link that carried under half of that gave up at its next late spell, and D106's case failed in two runs of four. The rate that was last prompt now counts.
- **Snapshots** have a fixed pace of 2 MB/s to each copy, in chunks of 512 KiB, which alone fills 20 Mbit/s. Both are an eighth under the throttle.

Seed 1001380 then showed that a session's pipeline pays the gap for each command. At 60 ms, with a timeout of 500, commands timed out with no fault. A request now skips the gap once its deadline is within 16 of them. The limits on bytes still hold for it.
That first missed the requests that a paused lane sends again, which seed 1014430 showed, and those that skipped could put off the rest for ever. The test of a timeout behind a grant now uses a limit on bytes.

## Limits

- A network that ignores marks and queues for over a lease still silences heartbeats before the first grant arrives. The simulator's queue had no bound at first, and a sudden overload then cost a rollback. It now holds 300 ms.
- That is so at once with a short lease (D340). With `lease_ms = 100` the run above had five rollbacks and two verdicts under `pfifo`, and none under `pfifo_fast`.
- A delay of 250 ms or more that is not from load costs about four seconds at a small share, once in 30 s.
- With one copy there are no echoes, so only the fixed bound on batches applies. A link that a gateway or a refill fills is not cured, and its machine can still be emptied.

## Tests changed

| Test | Change |
| --- | --- |
| `machines_are_not_blamed_in_turn_for_a_load_that_fills_their_links` | Its delay followed a shard whatever the load, which no throttle could cure. It now has real load on links with a capacity, allows no verdict where it allowed one, and needs 90% of the link used |
| `shards_that_take_long_to_preload_leave_a_slow_machine_with_no_rollback` | Its planted bug showed as the rollback after 4.8 s. It now requires the shards to have left by then |
| `behind_four_unanswered_batches…`, `requests_beyond_the_slots…` | Four batches may be in flight, since replies wait for mirrors |
| The two unit tests of `overload.rs` | Deleted with it |

## Left, in order of worth

1. Time the main job on one quiet machine with grants on and off, which was not done. By the rule, under 40 links and a prompt log get no gap, but gateways' links through shared memory count among those.
   To turn them off, make `GrantLimits` huge. Then run on many machines again, and tune the bound on batches there.
2. Heartbeats count a needless retransmission as a loss. `tcpi_dsack_dups` would tell them apart, but 15% loss would then be found later.
3. A worker that stays throttled by a busy shard could shed its other shards.
4. Refills and the gateways' own traffic keep to no grant.
