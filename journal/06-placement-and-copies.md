# One fixed worker for each shard on each node, and copies that retire in two steps

**Who touches the files.** When a machine dies, a node that kept a copy becomes the owner and loads the same files. If a
separate process kept copies, two processes would share a directory, one deleting while the other reads. The options were
a lock for each directory, which a paused process holds for ever, or a fixed rule. We chose the rule: on any node, the
worker for a shard is a function of the shard's id. Placement then names only nodes.

It cost something: a shard could not be moved to a quieter worker of the same node. The rule is now only where a shard starts, and
the layout records those that have [shifted](../crates/coordinator/src/leader/placement/moves.rs). One worker at a time still has the files.

**Runs, not stripes.** Founders get runs of consecutive shards, and split them into runs among their workers. With
`shard % nodes`, any realm of neighbouring shards would be spread over every disk, and dependency tracking could spare
nobody.

**Removing a copy.** The first idea was to drop a surplus copy as soon as the others held the committed position. That
loses data. With one copy, during a move, the old node may be the first to sync a version, which is then reported and
committed on its word alone; if it now deletes its files and the new owner crashes, the version is gone. So a copy first
*retires*: the owner stops counting it, notes the end of the log, and says when that is committed and held by the others.
Only then does it leave the list.

Deleting has a race of its own. A keeper may hear "you are no longer a copy" late, after it has been made one again and has
acknowledged new blocks. So each job carries the revision of the owner's view, and files are deleted only on the word of a
newer one.

**Serving.** A loaded shard does not serve until enough copies hold its committed position. Otherwise a node that is cut
off from its peers could take a shard, and stall everyone who came to depend on it.

**Removing a node.** A drained node stayed in the view for ever, so clients went on trying its addresses, and the leader went on hurrying every move as if
a drain were under way. Deleting its record would forget the drain of a node that is only off for repair, and a command to forget it is one more step to miss.
So once it holds nothing and has been silent for five seconds, and for two leases, only its workers leave the view. `status` lists it while the config does.
