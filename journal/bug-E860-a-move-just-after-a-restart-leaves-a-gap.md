# E860. A shard that moves just as its node comes back leaves a gap in the archive

**Fixed.** The writer's model found it, in a run of 400 seeds during other work on the archive. It was not seen on real processes.

**How it showed.** The only node with some blocks was down for seconds. It came back, and the index got a gap at once, though the node had them.

**Cause.** Blocks count as lost once every node is heard, and all that could have them have lacked them for three seconds. Those had passed during the outage, and the node had neither the copy nor, in its first poll, the removed files.

**Fix.** The wait begins again when a node is heard anew.

**Cost.** A true loss may be noticed three seconds later, or a minute while another node is down.

**Test.** Seed 54 of `moves_restarts_failovers_and_an_absent_store_leave_no_gap` in `crates/archive/src/writer/tests.rs`.
