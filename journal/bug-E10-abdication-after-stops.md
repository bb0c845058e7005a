# E10. After most nodes had been stopped, the last coordinator gave up the lead

**How it showed.** In the simulator's random stops, with etcd. Once over half of the nodes had been stopped, the leader abdicated, though no
standby was left. A node that was stopped in the next few seconds found no leader, and its last answers were rolled back.

**Cause.** A leader that hears from under half the nodes assumes that it is the one that is cut off.

**Fix.** It keeps the lead while a stop is under way, and while it hears the owner of every shard in service and enough of the witnesses.
No standby could do better then.

**Test.** The simulator's `a_leader_goes_on_leading_once_most_nodes_have_been_stopped`.

**Cost.** A leader that really is cut off gives way later if a worker on its side is stopping, by the 4 s that the worker waits and 3 s more.

**An independent attempt to break it.** Random stops in the simulator were combined with a stalled or slow disk, a stalled store, a killed coordinator, a full
disk, a lost node, rolling restarts, and a repair of the only copy: 48 to 350 seeds of each. None lost its leader too soon.
