# The baseline

The first commit that does the main job is `270fa7d`, tagged `baseline`. Later versions are measured against it.

Figures are from a 32-vCPU AMD EPYC virtual machine that ran nothing else, with the load generator on the same machine:
128 shards, one copy, 50 ms checkpoints, 3 million sessions and 12 million players, one run of 60 s each.

    scripts/measure.sh [--workers 128] -- workloads/tidewater.toml --seconds 60

| Workers | Offered | Answered a second | Reply p50 | Reply p99 | Commit p99 | Answers checked | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 6.0M | 5.98M | 21.5 ms | 1,245 ms | 283 ms | 390M, and 48M in the audit | 0 |
| 128 | 6.0M | 2.42M | 18 s | 45 s | 137 ms | 159M, and 48M in the audit | 0 |

So it is right, and it is not fast. It barely keeps up with 6M a second, with a queue of a second at one worker. We had
guessed 0.5 µs of worker time for each operation, and it took about 2.4.
