# Four seeds that failed, and what a seed costs

## The problem

Mirrors wait for 200,000 clean seeds. [Four seeds](223-mirrors-loose-ends.md) were known to fail through the simulator's own faults, so no long sweep could be clean.

## The seeds

| Seed | Cause | Change | What we did not do |
| --- | --- | --- | --- |
| 7022533 | A late attempt at a lost write got the reply of the same command, sent again under the same number | The replies may differ only if the session was told of the loss, then sent the same command, and got no other reply to it that stands | Excuse any difference after a rollback, as 223 proposed. That would pass a late attempt that ran by itself |
| 7016602 | The store was emptied while the only node's disk was set aside | That one pair of faults is not drawn | |
| 8000958 | A transaction was refused as it was queued, and the player lost count | The simulated cluster library reports the first refusal, as real ones do. It asserts that `EXEC` failed too | Count replies in each of three players |
| 31009 | A drain waited for a fourth copy, which its owner's tiny limits let it outrun | The [waiver for those limits](31-bugs-found-by-simulation.md#a-failure-that-was-the-simulators) also reads the copy's own state, since a shard with three sound copies names no problem. The drain must end once the writes pause | Stop drawing those limits |

No draw changed, so every other seed runs as before. A cluster that does not heal now also prints the shards that a drain waits for.

## Fresh seeds, with mirrors

| Seed | At | Cause | Change |
| --- | --- | --- | --- |
| 20001660 | 6bf4d859 | A `WATCH` was refused and the `GET` behind it served. The player overlooked the first, and was surprised by `EXECABORT` | It expects that exactly then, and now objects if such a transaction runs |
| 20000137 | 6bf4d859 | A native write ran, and a read saw it. Its reply was lost, and a rollback took both. The client sent it again, and the new owner was full. So a write that got `OOM` had been seen, though by nothing that survived | The checker allows this as it did for tokens and plain commands, but only for `OOM`, and only if the client's world-line rose meanwhile. The contract now says so |
| 20020573, 20021174, 20050238 | Just before a139a839 | One shard of 0.5 to 0.9 MB was refilled through a window of 4 or 8 kB, over disks that take up to 30 ms a turn. That cannot be sure to end in 10 s | If that sum is over 10 s for every troubled shard, the disks become quick, the load goes on, and the cluster has 5 s more. These took 0.6, 0.9 and 2.0 s |
| 20056381 | Just before 5d5ca113 | **The product's:** [A77](bug-A77-refused-chain-claims-to-be-mirrored.md) | |
| 20060393, 20062106 | The same | Slow refills too. The second took 11 s even once the writes had stopped | Quick disks are tried before a pause in the writes, and never after one |

The product could have answered the second with `InDoubt`. But that ends a native session, and the client knows for certain that the write has no effect.

In all, 86,000 fresh seeds ran with mirrors, over seven builds, and 15 failed. Six of those repeated the `WATCH`.
**Seed 20078076 is not mended** (just after e6ed8d62, `--mirrors --chains --cluster-clients --on-crash rollback`). A shard lacked its third copy 10 s after the last fault.
A new leader waits 5 s before it replaces a lost node's copies, and the disks took up to 30 ms. We infer a slow refill, which the sum above misses because it counts on all 10 s.

## What a seed costs

A seed with mirrors takes 0.16 s of processor time, and 0.22 to 0.36 s when every core is busy. We had hoped for a hot spot. There is none.

| Part | Share |
| --- | --- |
| Workers | 52%, of which witnesses take 15 points and disk jobs 9 |
| Coordinators | 18% |
| Gateways | 8% |
| Players | 9% |
| The event loop and the network | about 7% |

The three hottest functions are `memcmp` at 5%, `memmove` at 4% and the allocator at 4%, and no other takes 2%. So the time is the product's own code, spread thin.
A release build ran the same 40 seeds in 7.4 and 7.8 s against 8.8 s, and has fewer assertions. We changed nothing. 200,000 seeds cost about 12 processor-hours.

A later trace of 20078076 confirmed that. Its new copy was still being refilled at 10 s, through a window of 16 KiB on disks of up to 30 ms. Given 30 s, the seed healed and kept every promise.
The limit was left as it is, so the seed still fails.
