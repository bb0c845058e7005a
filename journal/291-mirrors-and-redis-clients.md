# What mirrors cost Redis clients

## The problem

These are peaks in M/s, with two copies on four nodes and 500,000 sessions. Each is one run of 3 s on a quiet 32-vCPU machine, after the first change of [290](290-shortening-the-wait-for-a-mirror.md).

| Client | With mirrors | Without |
| --- | --- | --- |
| Plain commands at the cluster ports | 9.6 | 10.4 |
| Tokens through a gateway | 2.6 | 3.0 |
| Tokens at the cluster ports | 2.7 | 5.2 |

A token's next command goes to another worker, which must ask the last one. So every worker talks to every other. A token that had to wait also left the short way, and took the rest of its connection's input with it.

## The options

These are tokens at the cluster ports, on another host, with the switches of `a43c219f`. Each is again one run.

| Option | Peak, M/s | With four times as many in flight |
| --- | --- | --- |
| No mirrors | 4.8 | |
| Mirrors | 2.65 | 3.3 |
| **A waiting token leaves the short way alone** | 3.1 | 3.7 |
| That, and questions leave only once a millisecond | 2.95 | |
| That, and a token which is mirrored by the time it leaves is marked so | 2.9 | 3.5 |
| All three | 3.4 | |
| The first, and tokens are held for up to 10 ms so as to be marked (`203b9ccc`) | 4.0 | |
| Nobody waits, which is not safe | 3.3 | |

The last row should bound the others, and does not. So the noise is at least 20%, or the stream itself costs more than we think.

Shorter turns made it worse. Reading 24 kB a turn in place of 256 gave 2.2 against 2.7. Commits also came three times as soon, so the leader may have taken the cluster for idle.

At 2M/s, the reply p99 was 17.7 ms with plain mirrors, and 2.3 ms with the third row and marks. The third row alone was not timed there.

## The choice

A waiting token goes alone. It gained in both columns, and adds no timer. **Tokens at the cluster ports still lose a third of their peak to mirrors.**

Holding tokens is the fastest, and needs less than half the packets. But it makes a reply wait for a mirror, which the contract rules out. Marks with paced questions are the next to try, in longer runs.
