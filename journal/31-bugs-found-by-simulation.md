# Bugs found by simulation

Seeds are not given, because any change to the code changes what a seed does. Each bug has a test that tells its story
instead, in `crates/verify/src/sim/tests.rs` unless another place is named. The seven stories were each seen to fail with
the fix taken out. No run has yet broken one of the six promises. These broke progress, or what an operator is told.

1. **A client never noticed a broken link, and hung for ever** (1 seed in 30,000). The driver frees a broken link's
   index before the client hears of the break. An earlier event in the same batch made the client connect elsewhere; the
   new link took the index, and the break was then looked up by index and ignored. Every later request to that worker was
   written to nowhere. The lookup now falls back on a search.
   `a_break_is_noticed_even_after_its_links_index_has_been_reused`, in the client.
2. **The status said healthy while one disk alone held committed data** (14 in 4,000). A node came back with an old disk
   while another's was stalled. Both followed the log, under the lag limit, so both counted. An operator who then
   replaced the third disk would have lost committed writes. We suspected it from reading, and the runs showed it only
   once the simulated operator checked for it. A shard is now healthy only if enough copies hold the committed position.
   `a_shard_is_not_healthy_while_one_disk_alone_holds_what_is_committed`.
3. **One dead connection cost the cluster a rollback** (11 in 6,000). The coordinator's end of a link broke, and no word
   reached the worker. TCP gives up after 2 s and the lease is 0.6 s, so a healthy worker was evicted. A worker now
   replaces a link on which the leader has been silent for half a lease. A leader whose store is slow answers beats with
   a sign of life, so that a slow store does not make every worker join again at once.
   `a_link_to_the_leader_that_dies_in_silence_costs_no_rollback`.
4. **A clock that jumped ahead for a moment expired a shard's receipts** (3 in 6,000). Expiry needed two clocks to agree,
   the worker's and some client's, but a gateway shares its node's. The shard then refused every older token, and
   all new writes until the true time passed the newest stamp dropped. Receipts and recovery cuts now expire only by a
   clock that has kept pace with the monotonic one for ten minutes. A clock that stays wrong for longer can still do this.
   `clocks_that_jump_ahead_and_back_expire_no_receipts`.
5. **A shard stayed a copy short for ever** (1 in 6,000). One copy was retiring when another's machine was lost. The
   retirement waited for three others, and the only node that could be the third was the retiring one. A retirement is
   now called off when too few copies would stay. `a_retiring_copy_is_kept_after_all_if_another_is_lost`.
6. **A deposed leader showed `committed` going down** (seen once). It answered a request to drain with its own old status.
   Our first fix, refusing whenever its last write was old, was aimed at plain status requests, which already waited for a
   swap; the story passed without it, which is how we knew. A drain's answer now waits for a swap too.
   `a_deposed_leader_that_wakes_gives_no_status`.
7. **A dead worker's late join unseated its successor** (1 in 100,000). The join had been held up by a cut. It looked like
   a restart, so a healthy cluster rolled back. Incarnations are random and cannot be ordered, and not every death is seen
   by a supervisor. So a new process is now believed only once it has answered its welcome, which costs one round trip.
   `a_dead_workers_late_join_does_not_unseat_its_successor`.
8. **A drain stood still for 16 s after faults had ended** (1 in 100,000). The only node that could take the shards had
   been failing, and was sitting out four times its penalty, a wait meant for evening out. During a drain it now sits out
   only the penalty itself. `a_drain_does_not_wait_long_for_a_node_that_used_to_fail`.

## Failures that were the simulator's own

- A player acknowledged a rollback while an operation was in doubt, and then retried it with the new token. The contract
  forbids that. It now retries first.
- Some seeds have a 150 ms request timeout and a checkpoint interval of up to 160 ms, so a `RETRY` rightly timed out with no
  fault. Seeds with a timeout under a second now record that as a fault which excuses timeouts and no rollback.
- Two pairs of tiny bounds could make healing too slow to finish: 64-byte snapshot chunks with one in flight, and no
  retained log with a two-block window. Each bound is still drawn, but not with that partner.
- The operator tried to drain a node that had never joined, and overlooked a second draining node.

## A second look at those four, by someone who did not make the changes

1. **The early `ACK`: the test was wrong, and its replacement is as strict.** The contract says to retry with the token
   first used, and to issue nothing else meanwhile. A player that has been told still goes on regardless at times, and must
   be refused. Judged by reading; the first version was never committed.
2. **Short timeouts: the test was wrong, but the replacement was looser than its reason.** With no excuse at all, 3 seeds in
   2,000 fail, all with the 150 ms timeout, which is less than a checkpoint interval can be. But the excuse also covered
   the 500 ms timeout, a third of all storms, where nothing calls for it. It now covers only 150 ms. Those seeds still
   cannot show a request that is refused without cause, though they must heal, settle and commit.
3. **The tiny bounds: the test was wrong, but the replacement was narrower than its reason.** To exclude two pairs it
   drew 16 of the 54 combinations, where 40 have neither. With all 54, 10,000 seeds were clean, and I wrongly concluded
   that nothing need be excluded. On a later commit 2 seeds in 2,000 did not heal in 10 s, and their traces match the
   account above: one was still sending an 80-byte chunk each round trip, and in the other a refill fell off the back of
   the log again and again. The defaults retain four windows of log, and chunks are 512 KiB. All 40 are now drawn, and
   4,000 seeds are clean. What stays true at any size: a copy that is slower than the writes is never refilled.
4. **The drain: the test was wrong, and its replacement is as strict.** Refusing to drain an unknown node is right, and the
   operator did look only at the first of several draining nodes. Healing still requires the drained node to be empty,
   and no other to be draining. Judged by reading.

## What the simulator's small values hid

Found by reading. Each has a test in `crates/server/src/worker/tests.rs` that failed before its fix. The first three were
also seen on a cluster of three nodes with `--copies 2`.

- **A reply over 512 MiB could not be framed.** An `MGET` of 600 MB got `INDOUBT`, and `SRANDMEMBER` could ask a worker
  for a terabyte. A request's replies are now bounded at 128 MiB, and past that a command gets an error.
- **A string of 512 MiB made a snapshot chunk that no keeper would take**, so a lost copy could not be refilled. One
  `SETRANGE` was enough. Strings are now bounded at 64 MiB, as requests already were.
- **A backup of four 30 MB values always failed.** The chunks that it had asked for counted as falling behind.
- **Replies kept in receipts were logged but not counted** until sealed, so one block could grow past its bound.

Not fixed: one `COPY` or `RENAME` of a collection over 512 MiB makes a block that cannot be sent to a keeper.

A second reader checked that last change, and found it at least as strict. One excluded pair does stand for a real limit: a copy
that stays slower than the writes is never refilled. The design document now says so.

## A hostile reading of spools, shifts, trunks and the lifeline

By someone who wrote none of them. Nothing was found that loses committed data or gives a wrong answer. These were found by reading,
and each has a test that failed before its fix.

- **A trunk multiplied the bound on unsent replies by its channels.** One read of a connection could ask for 64 MiB on each of
  1,024, and honest threads that together passed 1 GiB would have had the trunk closed, and asked again. Large replies are now added
  up for each connection. One sum for the whole worker would be simpler, but a greedy client would make the others `Busy`.
  `all_the_channels_of_a_trunk_share_one_bound_on_unsent_replies`.
- **Each channel could subscribe**, so one connection could have a thousand views and feeds. No client does that, and now none may.
  `a_channel_is_given_no_feed_so_one_connection_cannot_have_a_thousand`.
- **A shift made a backup start again**, and a busy node may shift every three seconds. Nothing shifts while a shard is tapped.
  `no_shard_shifts_under_a_backup_however_uneven_the_traffic_becomes`.

Only 356 of 5,000 ordinary seeds shift a shard, and a node has at most two workers. So the simulator was changed for one run: two to
four workers, 6 to 16 shards, and a balancer that shifts whenever it may. 5,000 seeds were clean, and 4,003 of them shifted.
[28](28-bugs-found-on-real-processes.md) has the runs on real processes.

| Test that its author changed | Verdict |
| --- | --- |
| `a_disk_that_stays_full_or_frozen…`: three coordinators, not one | Narrower than its reason. Only one case of eight was wrong: with node 0's disk frozen an embedded store can decide nothing. The other seven pass with one coordinator, and are back. That one must still end with no rollback |
| `/live` with the coordinator paused | As strict, by reading. The guide already said 200 only while the node's processes run, and the rule now demands both answers |
| `a_busy_copy…`: deletes the files that hold an old value | Stricter: the first passed with the bug in place. The wait is the same 3 s, and with nothing to delete it fails. Both versions pass now |
| `a_link_to_the_leader_that_stalls_one_way…` | It gained a check that the link is replaced, but lost the one that commits go on. It has both |
| `an_event_loop_held_up_for_seconds…` | Sharper, but it had dropped the shape with two copies. It has both |

## A write refused for memory that was free

Seed 42,081 at `2b5cb38`: after every fault had ended, the last client's write got `OOM`. A worker weighed its shards only among its
chores, which an idle worker does every 100 ms, so for that long it went on refusing writes after the memory had been freed. It now
weighs them before each batch, if it has a limit. The test is `a_write_is_taken_as_soon_as_memory_has_been_freed`. The simulator was
not changed. Earlier campaigns with a memory limit had been of 5,000 to 32,000 seeds.

## A client that always came too late

Seed 1034451 got `TRYAGAIN` with no fault, after 134,000 other seeds had passed. Its shard had room for only 1,000 uncommitted bytes, so each
commit let a few requests in. One gateway had backed off to a probe every 20 ms, and for four commits running the other clients filled the room
before its next one. Nothing was lost, but it could have starved for ever. We first blamed the relays, since the seed had them.

A lane that was refused now probes as soon as its client hears of a new cut. That gives every client the same start, and is still no queue: a client
that is always farther away can lose every time. A worker that [queued](02-busy-instead-of-queues.md) would be fair, and was not built.

## A lifeline that was dead before it was needed

Seed 5112742 at `14e3075`, the only one of 200,000 new seeds, rolled back with no fault to excuse it. One harmless fault cut a lifeline's connection
in silence. The next, 0.4 s later, held up that worker's event loop, which is just what a lifeline is for. It only ever wrote, so it could not know. On a real
network a firewall that forgets a connection would do the same, until TCP gave up two seconds later.

It now asks for an echo with each sign. We did not want it to hang up on a link that is merely slow, since a starved coordinator would then hear
nobody at all. So it dials a spare, signs on both, and keeps whichever answers first. The story is `a_lifeline_that_has_died_in_silence…`, and failed
before. A crowd's lifelines already use two relays at once, and are unchanged.

That change moved the dice, and seed 5 of `losing_the_leaders_machine…` then missed its 900 ms. The story was wrong: the store may apply a dead leader's
last write late, and a lease must run from there. At `14e3075`, 3 of 400 seeds missed it too, just those whose write landed 225 to 345 ms late, and
no run without a late write took over 749 ms. The limit is now the later of those 900 ms and 775 ms from such a write. Undoing either half of the overlap fails every run that has none.

The spare had a price. We paused the coordinator of `up --workers 128`, with TLS, for 20 s (a test build, on a 32-core Xeon VM crowded with other work). It
woke to thousands of callers that had given up, and signed a handshake for each while the live ones gave up too. The cluster was healthy after 7.8 s in one
run, and after more than a minute in another, beside which one without spares took 12.5 s. Now spares are dialled ever more seldom, and a caller that has already
hung up is not read. That took 0.7 s, beside the run of 7.8. None of them rolled back.

## A good link given up for a dead one

Seed 6231107 at `ac03508`, the only one of 400,000 more, stopped commits for 0.8 s, five seconds after its last fault. One of its two relays was gone for good,
and the other had been paused, so workers had gone straight to the leader. When it was time to go back they hung up first, and then tried the dead relay
twice. We had known that every such try held up commits, and had only made the tries ever rarer.

A worker now keeps its direct link while it puts one relay after another on *trial*, and changes only to one that has brought the leader's echo. Tries are
free, so they no longer grow rarer, and a crowd goes back sooner. The story is `trying_relays_that_are_still_down…`, and failed before.

## A failure that was the simulator's

Seed 7124925 at `27cbf64`, one of 300,000 more, had no fault and never became healthy: a copy was "slower than the shard's writes". That was true. The
owner had drawn a window of two blocks and a retention of five, at a hundred blocks a second, over disks that take up to 30 ms a turn. The real limits are 2,048
and 8,192 blocks, and cannot be set. The simulator already refused to draw a copy that could not keep up, but its rule missed this corner. Our first answer was to draw again
there, but a review found that this took one worker's draw in 300 away from every fault and every check, to excuse only one check. So the draws are as they were.
If a worker has drawn that corner, and after ten seconds the status says that a copy is outrun, the writes stop and the cluster must then become healthy. A story,
`copies_that_are_all_outrun…`, gives the corner to every worker. The product was not changed.

A second reader found that waiver too wide. It now needs every troubled shard to name that problem and to have an owner with those limits, and the players come back after it.

## Two more, in another 300,000

**A clean stop that rolled back** (seed 8074066 at `0cb793a`). Every worker was stopping. One shard's last version depended on an idle shard, which was
released without reporting its own empty version. That is sound, since a shard out of service holds nothing back. But the leader looked for a new cut only when a
report came, and none ever did. After four seconds the workers left, and answered operations were lost, though the sessions were told. A shard that leaves service now prompts a search.

**A slow recovery behind a dead relay** (seed 8044739). While a worker had a leader, its links to the standbys could wait at a dead relay for ever. So a new leader
heard from under half the nodes and gave way, and with the backoffs that followed the cluster missed its 10 s by a little. Such a link is now made again after 700 ms.

Both have a unit test that failed before. So 1.2 million new seeds gave five failures, none of them a wrong answer or a lost commit. The next 200,000, at `10bbbb0`, were
clean, which is too few to say that the rate has fallen.
