# D169. With one zone away, one failed disk stops every shard for good

The independent check of the core's fixes found it. A90's fix caused it, and no release had it.

**How it shows.** With zone b lost, every shard is kept as a, a, c. Then c's disk fails while its processes run on, and no shard takes a write again.

**Cause.** A shard could go on in one zone only if the other zone's machine was down.

**Fix.** A condemned copy counts as a lost one does. See [331](331-two-zones-for-a-commit.md).

**Cost.** Such shards take no writes until the copy is condemned, which takes about ten seconds. 0.2.0 went on at once, in one zone.

**Test.** Its case in `tests/bugs/cases`.
