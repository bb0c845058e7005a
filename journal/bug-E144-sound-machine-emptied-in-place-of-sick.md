# E144. A sound machine is emptied in place of the sick one

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** While one coordinator's machine is stopped, a sick machine gets a sound one blamed: the sound one is emptied, and the sick one is given its shards.

Promises: a machine that loses packets is named by `status`, and its shards leave, and a sound machine is not called sick.

Trigger: five machines, of which the first three run coordinators. Node 2 is stopped cleanly, as for maintenance. Node 1 then loses 15% of its packets.

**Cause.** `Heartbeats::lateness` (membership/heartbeats.rs) is that of the promptest coordinator on another machine. For node 0 only node 1's is left, so node 0 reports node 1's losses as its own. `Sickness::review` (leader/failures/sickness.rs) keeps out whichever passes the threshold first, and then has no room for the other, for as long as the fault lasts. That is a toss-up, so this tries up to five clusters.

**Fix.** A heartbeat says which hearer it timed if it has only one, and which hearers have been half a lease later than its promptest. The leader ignores lateness towards an only hearer that another worker finds slow.

**A wrong guess.** A hearer at first had to be four times as late. At a load average of 90 the case then once blamed the sound machine. By reading, busy processors had made the promptest hearer late too, which hid the slow one.
`a_slow_hearer_is_named_though_the_promptest_has_been_late_too` guards that.

**Test.** `E144_a_sound_machine_is_emptied_in_place_of_the_sick_one.py` in `tests/bugs/cases`. The story `the_sick_one_of_the_last_two_coordinators_machines_is_blamed`.
