# The gateway: one command at a time, and few system calls

**The problem.** A pipeline must survive as a prefix, and a credit must never run behind an unexecuted debit. Yet the
gateway is an extra hop, and should still reach 70% of Redis Cluster's unpipelined rate on the same cores.

**Order.** These were argued, not measured.

- Send a pipeline's commands to their shards at once. Fast, but the second can run when the first does not. Unsound.
- Strictly one request in flight. Sound, and a pipeline costs a round trip for each command.
- The same, but neighbours for one shard travel as one run, executed whole or not at all. Chosen.

Two things about runs showed only in the writing. A run is refused whole at the memory limit, so `GET; SET` would have
given `OOM` to the `GET`: a command that can grow now joins only a run whose first command can. And nothing bounds a
run's replies beforehand, so runs start at one command, and lengthen to 64 only while replies stay small.

**Cost.** One gateway thread and one worker against one `redis-server` 7.0 in cluster mode, with
`redis-benchmark -n 400000 -r 100000 -c 200 --threads 4 SET k:__rand_int__ x`, on a 32-core Xeon VM whose load average
was 50 to 110 from other work. Rates there mean little, so these are CPU times from `/proc/PID/task/*/schedstat`, and they
too are noisy. The 70% target has not been measured on a quiet machine.

| µs of CPU a command, seven runs | gateway | worker | Redis |
| --- | --- | --- | --- |
| unpipelined | 9.9–13.0 | 2.3–3.3 | 10.0–17.1 |

Run by run, Redis took 67% to 119% of what gateway and worker took together, and 88% at the median.
Under `GET`, `strace -c` showed one
`recvfrom` and one `sendto` a command and one wait for about 58, and `perf` put 90% of the gateway in the kernel. So the
parser and the extra hop are not where to look next. An idle gateway with two threads used 0.85 ms of CPU a second.

**A wrong guess.** I expected pipelines to be limited by their round trips. Across shards the gateway also wrote each
reply on its own, which cost about as much as no pipelining at all. Replies now wait up to 2 ms for the rest of their
pipeline. With `-P 16`, two runs each:

| µs of gateway CPU a command | a write for each reply | corked |
| --- | --- | --- |
| 50 connections | 7.4, 13.7 | 3.3, 4.0 |
| 200 connections | 10.8, 13.7 | 6.3, 7.3 |

An earlier run without corking, on a busier machine, gave 6.1 µs with 200 connections, so trust only the direction.
On one shard, where runs apply, it was 1.1 µs without corking. Redis took about 3 µs for either kind.

**Memory.** Redis buffers replies without limit, and stock clients rely on it: they write a whole pipeline before they
read. A small bound would deadlock them. So a connection stops running at 16 MiB unsent and then reads 16 MiB ahead, and
when a thread's connections hold 256 MiB the largest is dropped. A hundred clients that each asked for 2 GB and read
nothing took a two-thread gateway to a peak of 1.0 GB, allocator and links included; 84 were dropped, and a bystander's
commands took up to 0.2 s meanwhile. Ten thousand ordinary connections took 51 MB.

**Closing.** Closing a socket with unread input resets it, which can destroy the `INDOUBT` that explains the close. The
gateway shuts its side instead, and discards input for up to five seconds.

**`TRYAGAIN` by luck.** A busy shard is probed every 20 ms. A probe in flight at the deadline turned a request that was
known not to have run into `INDOUBT`. That is allowed, but useless, so the client now skips the last probe.
