# A603. A half-failed zone's gateways drag every shard into it, and its loss takes them all

**Fixed.** An independent tester of the leader found it in 0.4.0.

**How it showed.** One zone could no longer call the other zones' workers. Its two gateways named every sound machine, and within ten seconds every shard was in the failing zone. That zone's loss then took 12 shards of 12.

**Cause.** The word of any two gateways emptied the machine that they named, even if they named all the others. Nothing asked whether the new owner could reach its copies.

**Fix.** Complaints only fill a table of paths, and the leader leaves out the fewest machines that cover them while two zones stay. No shard moves to a node that could not commit it. See [1010](1010-a-broken-path-blames-neither-end.md).

**Cost.** A machine that no gateway reaches keeps its shards for about three seconds longer, or ten if the rest are short of room.

**Test.** Its case in `tests/bugs/cases`, and the story `a_zone_that_cannot_call_the_others_workers_loses_its_shards_and_takes_none_of_theirs`.
