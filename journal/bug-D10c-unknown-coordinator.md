# D10c. An added node's coordinator took the lead, and the older nodes did not know of it

**How it showed.** A cluster grew from one node to two, and its leader was paused. The new node's coordinator took over, and gave up on the old node for good.

**Cause.** Workers knew only the coordinators that their config named when they started.

**Fix.** With etcd, each coordinator introduces itself once a second to those that it knows, and they tell their workers, lifelines and relays. The addresses
are not put in the view, since a worker that has just started has none, and can reach only a standby. A copy of a cluster introduces itself to nobody.

**Test.** The story `a_node_follows_a_leader_that_its_config_does_not_name`. Random runs give every node the whole config, and have no introductions.

**Cost.** Two new messages. A process dials a coordinator that it has been told of until it exits. A node still needs one live coordinator that it knows.

**An independent attempt.** A review found nothing.
