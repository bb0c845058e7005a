# A118. With one copy, `rewind --from` goes ahead though other machines lack its logs, and loses their shards

An independent check of the operator's tools found it on b27e8722. D168's fix caused it, and no release has it.

**How it shows.** Three machines with one copy have two histories, and `status` advises `rewind --from`. The command says that the other machines' nodes will "change nothing if one falls short".
Their logs do fall short, yet the cluster starts. Four of six shards are then out of service, with keys that both histories had confirmed.
Putting the store back does not help, since the witnesses now have the rewound record, and `accept lost-commits` is no longer offered. The logs are still on the disks, but unless the operator copied the nodes' data, the only way on that `status` gives is to accept those disks and give the shards up.

Promise: P180 and P90. recovery.md: "If one falls short, nothing on the nodes has changed". When the command can see every disk it refuses, and `accept lost-commits` then keeps all those keys.

**Cause.** `excuses_damage` in `LogChecks::review` (crates/coordinator/src/log_checks.rs) passes over any log that falls short if no node has seen a later commit than the record.
That stands for "no store would do better", which is false when the record came `--from` the later of two histories: the store that it replaced loads those very logs.
`Plan::make` (crates/node/src/admin/rewind.rs) has the same test for its own machine's shards, but at least lists them.

**Proposed fix.** Excuse no damage after `--from`, or while the store has an open dispute. The command must put that in the store, beside the unchecked shards.

**Fix.** The store now says whether the rewind chose one of two histories, by `--from` or beside an open dispute. Neither the command nor the coordinator then excuses a log.

**Test.** `A118_rewind_from_loses_other_machines_shards.py` in `tests/bugs/cases`.

**Cost.** With one copy, two histories and a damaged shard, a rewind is refused. `accept lost-commits` still works.
