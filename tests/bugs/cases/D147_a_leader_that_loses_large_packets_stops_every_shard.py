"""If the leader's machine loses only its large packets, it keeps the lead, and no shard serves for as long as that lasts.

Promises: a machine that loses packets is named by `status`, and the cluster goes on without it, and P62 (with etcd, any one
machine can be lost or cut off, and every shard commits meanwhile).

Trigger: five machines, 128 shards, two copies and etcd. The leader's loses every packet of over 1,400 bytes, as with a wrong MTU on
its port. With --control it loses all its packets.
"""

from rig.case import finish_timed
from rig.machines import lose_large_packets

finish_timed(*lose_large_packets(is_leader=True))
