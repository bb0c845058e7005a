# 136. Shared memory to a node's own workers, and naps

**Problem.** Under `bench --client resp`, a fifth of the machine went on carrying bytes between the gateway and the workers beside it ([entry 104](104-dividing-the-cores.md)).

## The transport

| Option | |
| --- | --- |
| TCP, shared through I/O threads | As it was. It is still used for other nodes' workers, and for all of them with `--no-shared-memory` |
| Unix sockets | Argued. Each batch would still cost two system calls at each end |
| The gateway's threads inside the workers | Argued. A gateway could then no longer die, or be flooded, at no cost to the data |
| **Two byte rings for each pair of a gateway thread and a worker** | Chosen, in 3bd5170. They carry the same frames as a socket, so no state machine changed, and the simulator's links still describe them |

A ring has one writer and no lock, so a paused or killed process holds up only its own stream. A Unix socket passes the memory, and reports the peer's death.
No timings of that commit against its parent were kept. On 32-vCPU EPYCs the closed-loop peak was 2.2M/s before it and 3.3M/s at 01b88b9, on different hosts and with other changes between.

## What it broke

At 01b88b9 the workers used **16 cores at 0.5M/s**. An I/O thread had gathered their batches without meaning to, since it took 190 µs to go round them ([entry 135](135-cores-follow-the-load.md)).
Now every gateway thread woke every worker for a request or two. A wake-up costs these virtual machines tens of microseconds, and the pinner lets a worker poll when it seems nearly full, or is kept waiting.

A temporary patch switched between these within one run of `--client resp`, at 1M/s with a million sessions. **Each row is one second**, and its p99 is the median of ten windows.

| Workers | Their cores | Their wake-ups a second | Reply p99, µs |
| --- | --- | --- | --- |
| Poll | 15.9 | 2,000 | 1,087 |
| Sleep | 7.2 | 144,000 | 1,663 |
| Take a batch at most every 150 µs | 6.2 | 76,000 | 1,487 |
| **The same, every 300 µs** | **4.3** | 47,000 | 1,119 |
| Sleep, four to a core | 4.1 | 76,000 | 1,455 |

| `redis-benchmark` on the fast port: M/s, and server cores | Polling when full | A batch every 200 µs | Four to a core |
| --- | --- | --- | --- |
| `-c 1 -P 100` | 0.28, 3.2 | 0.37, 3.7 | 0.33, 2.6 |
| `-c 50 -P 16` | 0.59, 18.3 | 0.56, 8.7 | 0.70, 8.1 |
| Unpipelined, 16 processes | 0.48, 22.1 | 0.70, 15.0 | 0.77, 15.5 |

Sharing cores does about as well, but it has a cliff: with two workers to a core, 6M/s had a p99 of 123 ms. The pinner looks only ten times a second, so every burst would meet that cliff.

## Who may be kept waiting

Entry 135 turned naps down because a client that waits for each reply would pay for one on every round trip. The worker cannot tell such a client from a crowd, but the sender can.

| Option | |
| --- | --- |
| Nap above some rate | Argued. Four connections on one hot key would be held to 20,000 a second |
| Nap after hearing from several links | Argued. It has the same fault, from three connections up |
| **The sender says whether its bytes are urgent** | Chosen. A gateway thread with eight requests running is *patient*. A worker naps only after reading such bytes, and urgent bytes or any packet end the nap |

So a lone call and every native client are served as before, and a nap costs no extra system call, since it is only a shorter wait in `epoll`. A ring that is half full is always urgent.

The same commit stops a worker from polling while requests take less than 35% of its time. Before, any program that delayed the pinned workers made them all poll: `perf record` took a cluster at 100,000 a second from 4 cores to 13.
That share was measured only behind a gateway. At 6M/s a quick worker of native clients may be under it, and needs to poll beside other programs ([entry 138](138-what-a-wake-up-costs.md)). So a worker that does not nap now needs only 20%. That choice was not timed.

## As built

On a host so busy that the vCPUs waited a fifth of the time, switching within one run:

| `--client resp` | Before: server cores, and reply p99 | With naps |
| --- | --- | --- |
| 0.25M/s | 17.9, 18 ms | 10.3 and 10.9, 4.9 and 4.1 ms |
| 1M/s | 17.4 and 17.0, 59 and 62 ms | 11.4 to 12.4, 5.8 to 7.7 ms |

**A nap of 200 µs was too long for one pipeline.** Its next round comes after about 120 µs, and then waited out the nap. These are one-second runs of `redis-benchmark` on the fast port, in millions a second, on
a 32-vCPU Xeon that was running other things. The kernel adds 50 µs to each nap.

| | No nap | 60 µs | 100 µs | 200 µs | As chosen | Redis |
| --- | --- | --- | --- | --- | --- | --- |
| `-c 1 -P 100` | 0.36, 0.35 | 0.58 | 0.50 | 0.33 to 0.35 | 0.54, 0.55 | 0.41 to 0.45 |
| `-c 1 -P 16` | 0.090 | 0.106 | 0.091 | 0.062 | | |
| `-c 50 -P 16` | 0.95, 0.95 | 0.57 | 0.53 | 1.15 to 1.25 | 1.63, 1.45 | 0.52, 0.53 |
| Unpipelined, 16 processes | 0.64, 0.73 | 0.78 | 1.00 | 0.73 to 0.89 | 1.34, 1.29 | A cluster: 1.29 |

So a nap is 100 µs after a lone patient writer, and 200 µs after several (0ea3598). The last two rows vary with whatever else was running, and the chosen column was taken at a quieter time, so its
lead over 200 µs means nothing. We also tried leaving the gateway's threads unpinned, and being patient from three requests. Neither helped.

**What it costs.** Under load, a command through the gateway waits up to a quarter of a millisecond longer.
