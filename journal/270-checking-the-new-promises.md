# 270. Checking the new promises from outside

**The problem.** The contract had gained chains, scripts, `WATCH`, blocking pops, streams, messages, numbered databases, cluster ports, users, zones and mirrors. None had a number, and only its author had tested each.
They are now P73 to P89. The check was written from the documents, by someone who wrote none of the product.

| Option (argued, not measured) | Verdict |
| --- | --- |
| Teach `check.py` each new command | It replays one kind of session, and pops and subscribers do not fit its lists that only grow |
| A scripted case for each feature | It would not meet faults that overlap |
| One client that gives each call a fate on any port, and a short rule for each feature | Chosen: `outside/features`. Every feature then meets every port, database and fault. The older clients and `bench` run beside it |

A call is *final*, *never* or *open*, by what its client was told. A backup is judged by the same rules, with the calls that became final after it began counted as open.
`test_features.py` doctors one good history in some thirty ways, and each must fail for the right promise and no other.

P89 compares order and not time: while a machine is away, every other shard must commit a write before the lost shards do. Most runs use a lease of 2 s, because the machine's load average was 70 to 250 on 32 cores. So they say nothing of how fast a fault is noticed.

## What the runs found

A run takes two to five minutes. It has 27,000 to 56,000 calls of the new clients, 100,000 to 250,000 of the older ones, and, except at the memory limit, over a million answers that `bench` checks.

| Finding | Cause | What was done |
| --- | --- | --- |
| P86 failed some 300 times in each of the first three runs | The check. A script's refusal of a key is its own `ERR`, which the client took for a success | The client was corrected. No forbidden write had survived |
| P85 failed some 200 times in two runs | The check. It spread one pipeline over several connections | Corrected |
| P88 failed in three of six losses of a zone, on 1b884207 | A mirror could be in its worker's zone. That build was a minute older than the fix | It holds from 27527f8d on |
| P85: three pipelines were reordered as a shard moved | The client resent all its redirected commands in one round. By the replies' times, the first was redirected again while those behind it ran. The hops were not recorded | The contract now says that a client must finish each before it resends the next, and the check's client does. With 267 `ASK`s since, none was reordered. A client that resends in rounds still can |
| P86 failed in three runs of three on 3ad4187c | The workers' new direct path checked `SESSION`, and not the command that it carried | Fixed: [B72](bug-B72-token-escapes-its-users-rights.md) |

After that fix, each of the job's eight runs passed once, with seed 2, on optimised debug builds from that fix to 1494238e.

## Tried by hand, with nothing found

- **The async Rust client.** 32 sessions dropped their futures after 0 to 30 ms, timed out, dropped `resolve` and `acknowledge` too, and were handed between two clients. Under 30 faults, and again with mirrors,
  1.1 million calls were left in doubt and 34,000 sessions handed over. The lists held exactly what each session had been told.
- **The examples.** The Rust one, and Python's `trade` in 16 threads, were each killed 100 times, with a worker in every fourth. Gold was between purses just before 40 of those kills, and none was lost. The other four were not tried.
- **`import`** of empty and binary keys, infinite and subnormal scores, fields with deadlines, empty streams, the largest id, and pending entries that were deleted. A separate reader found the copy equal.
- **A user's rights,** by some 35 commands that name a second key or hide one, on a gateway's port and a worker's.

## The fuzzers

The new targets are `chains`, `formats`, `streams`, `users` and `short`, and `gateway` now also speaks to a seed port. `import` has none, since a library parses its input. Of a worker's own port, only the parser has one.
None found anything, but these runs were brief, on a starved machine, and without AddressSanitizer. All but `short` were built from about cc08e77d.

| Target | `chains` | `users` | `gateway` | `scripts` | `token` | `formats` | `streams` | `commands` | `short` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Inputs, in thousands | 23 | 58 | 42 | 60 | 135 | 154 | 222 | 750 | 1,256 |

## The older promises

The check of P1 to P72 that is kept outside this repository ran once, unchanged, on an optimised debug build of 2dce958f. Of its 34 shapes and cases 32 held, and none was vacuous.
The other two broke P12 with one copy, which is [E3](bug-E3-one-stalled-disk.md). The shape `mirrors` of our own check passed its 29 faults on 1b884207.
