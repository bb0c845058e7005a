# 973. Three misleading reports

**A new leader that waits for a late node** admits no worker meanwhile, so `status` called every one down. Their shards now say `waiting up to 10 s for node 4`, and a process that has joined is said to wait for admission.
The words come from the very set that puts off the rollback, so the two cannot disagree. The test is `the_status_names_the_late_node_and_calls_no_other_down`.

**A follower whose source was rewound** waited in silence. A rewound cluster must change nothing in its old archive, so to a reader it looks just like one that has died. A standby is kept for that case, so it must not exit.
It now says after 10 s that no cut has come, and what may be the cause, and says when cuts come again.

**`chains begun`** was each shard's next chain number. A shard that is given up numbers its chains from its log's offset, so that no other shard takes them for old ones. The figure then leapt by the bytes ever logged.
A true count needs one more stored number in every snapshot, which is too much for a line of `status`. The line now gives only unfinished and failed chains. The counter in the JSON and the metrics still leaps once.
