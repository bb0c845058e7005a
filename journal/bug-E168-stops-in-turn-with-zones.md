# E168. With zones, clean stops in turn roll back every shard

The independent check of the core's fixes found it. A90's fix caused it, and no release had it.

**How it shows.** Four nodes in zones a, b, c, a are stopped 8 s apart. The second stop costs a rollback, and hundreds of answered writes.

**Cause.** A shard went on in one zone by retiring its other copy. Another rule called that off while the node was still down, so the shard took writes that could not persist.

**Fix.** The view says which shards commit in one zone, and retirement has no part in it. See [331](331-two-zones-for-a-commit.md).

**Test.** Its case in `tests/bugs/cases`.
