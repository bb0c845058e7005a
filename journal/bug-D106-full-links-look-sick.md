# D106. A machine whose network is full is taken for a sick one

**Fixed** by [a throttle, and no rollback for slowness](860-queues-stay-at-the-client.md). Nothing committed was lost, and no answer was wrong. What follows is from before that.

**How it showed.** All of these were [on many machines](300-mirrors-on-many-machines.md), with no fault injected.

- On 16 servers that were offered more than they could serve, the leader emptied up to five machines, which is all that it may. It did so with mirrors and without. That cost no rollback, but left the rest fuller.
  Most often it named the three coordinators' machines. It also named one during the generator's set-up, and once at half load beside the history checker.
- 1,024 nodes shared 128 machines of two cores, with mirrors, a minute after a blackout. While the generator loaded its players, the leader named about 100 nodes in 53 s.
  Nine times it rolled back because some were `too slow to hand its shards over`. Four of those came within half a second of another, and in seven some shard's mirror was missing or lost. The set-up had not ended after 80 s.
  The cluster was healthy when we next looked, half a minute after the load had been stopped.
- A fresh cluster of that size without mirrors took the same load with no alarm. Each is one run, so we do not know whether mirrors or the blackout made the difference.
- The first of those had named eight just before, under only the checker's load. 512 nodes had nine alarms and no rollback. 128 had neither, even flat out.

**Cause, inferred.** [Sickness](240-sick-machines.md) is judged by how late a heartbeat's answers are, and by its retransmissions. The heartbeat has its own thread, so a full event loop does not delay it. A full network does.
Load is uneven, so the fullest machines can be four times as late as the median. Their shards then move, and take the load with them.

**Fixes, argued and not built.** They would need another run on many machines to judge.

| Fix | Against it |
| --- | --- |
| Excuse a machine that carries more traffic than the median | It excuses half of the sick ones, and a full link may carry less |
| Let a machine back, and blame nobody for a while, if emptying it cured it | The first alarm still comes |
| Roll back for no sick machine while many are sick | A slow zone would keep its shards |
| Evict all the sick machines in one rollback | It would only have made nine rollbacks five at most |

**One cause of the rollbacks is fixed.** A move waited for its preload until the time for a handover was up, so a false alarm cost a rollback wherever shards were large or disks were busy.
In the last three leases it now goes ahead without the preload. The shard is then down while it loads, as it would be after the rollback, and nothing is lost. The price is that same outage for a preload that would have ended in those 1.8 s.
`shards_that_take_long_to_preload_leave_a_slow_machine_with_no_rollback` guards it. A machine whose link is too full to commit its last writes in that time still costs a rollback.

**An attempt that failed.** A build let a machine back at once if its lateness ended as a shard left it, and began at that shard's next owner. After two such moves it excused the shard's owner for 30 s.
The story then passed on 3 seeds of 15. A heartbeat remembers lapses for ten seconds, so once the load had passed through two coordinators' machines, the third found all its hearers late and was blamed.
It would also have excused a sick machine whose fault began just as another's ended. It took 150 lines, and was not kept.

**A hot shard is no longer taken for a fault.** A late machine is excused if it [finishes far more work](583-overload-by-work-finished.md) than it did while prompt, and than most machines do.
The case `D106_a_hot_shard_gets_machines_called_sick_in_turn.py` guards that. What is left is a load that creeps up, one that is nearly even, and a link that a gateway, copies or a coordinator fill. The runs on many machines above may be of those kinds.

**Test.** `machines_are_not_blamed_in_turn_for_a_load_that_fills_their_links`, and the other stories in `sim/tests/overload.rs`.
