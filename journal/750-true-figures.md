# A figure is true, or it is left out

`INFO` showed an empty server (B185), `CLIENT LIST` was a template (B186), and the histogram of replies stopped before the commit (B187). None of the options below was timed.

## Keys and memory

| Option | Verdict |
| --- | --- |
| `INFO` visits every shard, as `DBSIZE` does | Exact, but libraries send it as they connect, so one sick shard would keep every client out |
| A gateway asks in the background once someone has sent `INFO` | The first answer has no figures, and 1,000 gateways would each ask 8,192 shards |
| The leader adds up the reports that it has anyway, and sends the sums down the feed | Chosen. It costs one small message to each worker and gateway thread, twice a second |

At a worker's port, `DBSIZE` has the senior answer for all. `INFO` gives each worker's own share instead, since memory and its limit belong to a worker. Shares of one census add up exactly. While a shard moves, a tool may read two censuses.

A shard that is out of service keeps its last count. Leaving all keys out would be worse, since redis_exporter shows a missing database as 0.

## Connections

Commands are counted by a plain addition, and each thread stores its sum once a turn. A connection compares its state with a copy after each turn, and writes shared memory only if it differs. The time of input is rounded to 67 ms for that.

Other gateways' named connections are posted once, so their lines leave out what changes. Posting each change would put a message on the request path. `CLIENT INFO` keeps the sizes of buffers, with true values, since releases of redis-py index them.

## Replies

A sample whose reply the gateway keeps now ends at its commit, its rollback or its deadline. It does not include waiting behind an earlier command of a pipeline. The alert at 5 ms would have fired for any durable client, so it moved to the new `execute_seconds`, and `TidemarkSlowReplies` is at 100 ms.

## Left out

`OBJECT IDLETIME` was always 0, and tracking it would cost a write for each read. `usec` in `INFO commandstats` was 0. `CONFIG GET` gave Redis's defaults for settings that do nothing here, even after `CONFIG SET`. `CLUSTER INFO` now counts the slots of loading shards as failed.
`SLOWLOG` has a fixed place for a duration, so that stays an estimate. Redis's own suite reads some of those settings, and was not run again.

## Tests that changed

- `stock.rs` expects nothing from `CONFIG GET list-max-listpack-size`, and `activity.rs` expects no field after `calls`.
- `cluster_shares.rs` compares `CLIENT LIST` with `CLIENT INFO` without the times and the buffers. B186's case checks those.
