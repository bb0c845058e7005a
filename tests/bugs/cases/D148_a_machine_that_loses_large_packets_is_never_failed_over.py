"""A machine that loses only its large packets keeps its shards for ever, and none of them serves.

Promises: a machine that loses packets is named by `status`, and its shards leave within about ten seconds, and P62 (any one
machine can be lost or cut off, and every shard commits meanwhile).

Trigger: five machines, 128 shards, two copies and etcd. One that does not lead loses every packet of over 1,400 bytes, as with a wrong
MTU on its port. With --control it loses all its packets.
"""

from rig.case import finish_timed
from rig.machines import lose_large_packets

finish_timed(*lose_large_packets(is_leader=False))
