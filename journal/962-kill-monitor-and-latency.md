# 962. `CLIENT KILL`, `MONITOR` and `LATENCY`

**Problem.** An operator could neither end a connection nor see what a gateway was being asked, and `redis_exporter` had no latency.

## `CLIENT KILL`

Redis cuts the connection. A stock library then sends its pipeline again, in a new session: a write runs twice, or a credit runs without its debit.
A clean stop already knows where a connection can safely end, so a kill is a clean stop of one connection, which is cut after the same 10 s. The cost is that a hostile client may go on writing for up to 5 s. `ACL DELUSER` is for that.

Four redis-py clients with their default retries sent pipelines of 40 `INCR`s, and were killed 24 times on each port. All counters were exact, and no call failed.
Killing six idle, blocked, subscribed and watching connections took 0.26 s. With a plain cut in place of the stop, the three tests of `operators.rs` fail.

## `MONITOR`

| Option | |
| --- | --- |
| Workers record what they run | It would see native clients, but adds a test to the main job's loop, and workers do not know addresses or users. Not built |
| Every command, as in Redis | One watcher at a million commands a second would fill the memory or slow every client. Not built |
| **The gateway records up to 1,000 commands in each 100 ms** | The rest of a period costs what it does with no watcher, and a worker's short path is open again |

| Cost | | How |
| --- | --- | --- |
| With no watcher | 18 instructions a command, of about 4,590 with the test rig | callgrind, 50,000 `INCR`s through the gateway's rig, dev profile, with and without the test |
| With one | 936, 941 and 867 ns a command, against 884, 921 and 894 | The gateway's processor time under `redis-benchmark -t incr -P 64 -c 20`, on a busy machine |

Listing the commands that hold secrets is not enough. A mistyped `AUTH` is an unknown command, and services store tokens as values.
So refused commands are left out, only known commands show their arguments, and any run of over 48 base64 characters is cut short.

## `LATENCY`

It reads the samples that the client already times, so it adds two comparisons to each of those. `redis_exporter` 1.45 showed a pause of 150 ms as 0.15.

**Left.** All three cover one process. `CLIENT LIST` has other gateways' named connections, but they must be killed there. `INFO` has no hits, misses, expiries or bytes sent, and `CLIENT LIST` no `cmd`.
