# Half a million chains a second

    scripts/measure.sh --shards 128 -- workloads/marketplace.toml --seconds 8 --warmup 2
    scripts/measure.sh --shards 128 -- workloads/marketplace.toml --seconds 3 --warmup 0.5 --rate 300 --sessions 1000 --threads 1
    scripts/measure.sh --shards 128 -- workloads/tidewater.toml --rate 0 --seconds 4 --warmup 2

A sale is two conditions and three further writes, and its time runs until its answer is committed. The machine was a 32-vCPU EPYC that also ran the generator. The build was `8ebaa71`
with only the commits for chains on top, in turn with `8ebaa71` itself. No answer was wrong.

| | Target | Three runs |
| --- | --- | --- |
| p99 at 500,000 a second | 50 ms | 46.3 (this run took 36 s), 38.4 and **52.7** ms. The medians were 23 to 25 ms, on 17 cores |
| p99 on a quiet cluster | 10 ms | 6.7, 6.7 and 7.2 ms |
| The main job's peak, without chains in the build | | 13.6, 14.6 and 14.5 M/s |
| The same, with them | No slower | 14.5, 13.9 and 13.9 M/s |

So the rate is served, and its p99 is at the target with no room. The main job's median is 4% lower, which is inside the range of either build: three runs cannot tell that from nothing.
Chains add one comparison to each request, and one test to each turn.

On a development machine a later build gave 28 ms once. With that machine five times overloaded by other work, it gave 1.7 s.

**Not tried.** A worker runs steps one at a time, and does not fetch their keys ahead as it does for a batch of requests. In a profile, looking keys up was about a tenth of its time,
and the ordered maps of records and receipts about another tenth.
