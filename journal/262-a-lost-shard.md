# Going on without a lost shard (D81)

Once one shard was lost for good, `backup` refused the others, `SCAN` stopped at it, and `restore` waited a minute and failed. The sound shards could only be read out by hand.
The options were compared on paper.

## Where the log goes on

| Option | Against it |
| --- | --- |
| Set the shard's position back to the empty log | Every rule about offsets assumes that they only grow. Old files reach past it, so they would never be pruned, and a copy would call them newer |
| Teach the log that a marked position is a second empty log | The chains' counter, below, would have to be logged in a first block that a rollback can undo |
| **A marked position one byte later, at which a failed load gives an empty store** | Chosen. The shard is then only in memory, and its copies are refilled by the path that mends a wiped disk. The log crate and every stored format stay as they are |

## What an empty shard must still remember

- **Its chains' numbers.** Other shards keep a floor and receipts for each home. A home that counted from 0 again would have its new steps refused as stale, or answered
  from an old chain's receipts without running. Each chain logs at least a byte, so the shard counts from its log's offset. `shard_chains_total` leaps once.
- **The functions.** Shard 0 orders changes to them by a version, so an empty shard 0 would have had its changes ignored. The command copies them from a sound shard.
- **Not its receipts.** Refusing every older stamp would have ended every idle token. So a `RETRY` runs again, and the warning says so.

## When it is offered

With three copies the owner changes every second, and any one of them may say that it cannot load. So the leader offers it only when each copy has failed at the committed position,
in a process that still runs, and no worker has the shard in memory. A planted bug that asks for less loses data in the simulator's story.

## Restoring only some shards

A client must not see the empty shard, or have a write overwritten by the backup. Closing only those shards would need a new check on every request, and a new stored field.
The cluster-wide closure exists and is tested, so the restore uses it, and the other shards pause for as long as that takes. Its id marks it, so that a whole restore cannot open the cluster on a half-written shard.

The backup's unfinished chains are not driven, since the other shards have long moved on.

The tests are `crates/cli/tests/lost_shards.rs` and `crates/verify/src/sim/tests/lost_shards.rs`. The simulator covers starting empty, cut short by a blackout at eight moments. It does not run backups.
