# D605. The leader's machine loses one path and then dies, and the other two stop for good

**Fixed.** An independent tester of the leader found it in 0.4.0.

**How it showed.** The leader's machine lost its path to one of the other two, and died two seconds later. Those two never served again.

**Cause.** The leader dropped any witness that it had not heard for a second, which left itself and one other.

**Fix.** It asks the standbys about each silent node, by way of workers. It keeps as few of the witnesses that they hear as make a majority outlive any zone. While none can be spared, the cluster is not `healthy`.

**Cost.** A few small messages five times a second while a node is silent. With no standby left to answer, witnesses become fewer half a second later.

**Test.** The story `a_leader_that_loses_one_path_and_then_dies_leaves_enough_witnesses`, and `models/broken_paths.py`.
