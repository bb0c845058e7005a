# D30. A clean restart just after another node is lost strands the cluster

**How it showed.** It came with the fix for [A1](bug-A1-old-disk-votes.md), and was found before that had shipped. One node of three was destroyed. As soon as the others committed again, one of them was stopped cleanly and started.
Nothing committed after that, and `status` asked for the lost node or a replacement.

**The cause.** Shards fail over before a lost witness is dropped, which takes a second. A node that restarts in between is suspect, and one other witness of three cannot vouch for it.

**The fix.** The leader lets no stopping worker go while a lost witness is about to be dropped, if too few would stay without it. The two that are left are then the witnesses, and vouch for each other.

**What it leaves.** A second node that crashes in that second still needs the lost one, or an empty machine in its place. That is the rule of A1: nothing shows that its disk has not gone back.

**The test** is `a_node_that_stops_just_after_another_is_lost_can_start_again_without_it`, in `sim/tests/stops.rs`. It also plants the old behaviour, and requires that to fail.

**The cost.** Such a stop takes up to a second longer.

**An independent attempt to break it** was by reading, and found nothing. The wait applies only while a majority answers and can drop the lost witness, so it cannot hold up a stop of the last nodes.
