# io_uring against epoll, and what a packet costs

**Problem.** The kernel took about 40% of the workers' and the generator's time on the main job, and
[journal 18](18-links-over-tcp.md) had chosen epoll on argument alone.

**The ring** is in `2a2394a`, in `crates/wire/src/net/ring.rs`, and `TIDEMARK_RING=1` turns it on. Each link has a multishot
receive into provided buffers, all of a turn's sends go in one call, and an empty turn makes no call at all (`SINGLE_ISSUER`,
`DEFER_TASKRUN`, `TASKRUN_FLAG`). Only a plain link with no backlog rides it. Listeners, handshakes, TLS and full sockets stay with
epoll, whose descriptor the ring watches. So a ring that outlives a killed process holds no listening port, and a kernel that
refuses it loses nothing. Registered files and `SQPOLL` were not tried.

**The main job,** at 6M a second with 1M players, for 4 s each, in three alternating rounds on a 32-vCPU EPYC VM
(`python3 scripts/performance/trial.py main 6 6,RING`). The same ring then stood on `fab54e7`, before threads shared their links,
and Reno was a switch too.

| Reply time, µs | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| epoll, and the machine's default of BBR | 527, 551, 411 | 1,407, 1,503, 1,247 | 3,711, 4,159, 3,967 |
| **epoll and Reno** | 471, 495, 415 | 1,279, 1,215, 1,071 | 2,175, 1,631, 1,695 |
| io_uring and Reno | 483, 455, 367 | 1,295, 1,119, 1,071 | 2,751, 1,503, 2,207 |

Three earlier rounds at 8M a second decided nothing: none kept up in the two on a busy host, where the ring served least
(6.5 and 6.9M against 7.3 to 7.7M). In the quiet one it had the best p50 (0.8 ms against 2.0), but all had a p99 over 40 ms.

**The gateway,** with only its links to workers on the ring and its clients still on epoll, served 0.38, 0.38 and 0.39M commands
a second against 0.37, 0.28 and 0.35. The 0.28 was a noisy round. A later series gave 0.37, 0.43 and 0.25 against
0.28, 0.36 and 0.41, and the host's noise explains more of that than the driver does.

**Why so little.** We had guessed that entering the kernel was a good part of the cost. In a profile of four workers and three
generator threads at 1.2M a second (`perf record`, 32-core Xeon VM, shared with builds), the kernel's share went from 62% with BBR
to 57% with Reno and 53% with the ring. The rest is flat: TCP's own work for each packet, and cache misses on buffers that one core
fills and another frees. Both drivers pay that alike. Only fewer packets avoid it.

**The choice.** Epoll stays. The ring may be worth 5%, which is inside these runs' spread. It would cost a second path through the
hub, `unsafe` buffers that cannot be freed, and a hub tied to one thread. And what it saves is for each call, of which shared
links leave few.

Reno is kept, for loopback addresses only. BBR models a path and paces by it, and loopback has none. Links between machines, and
listeners on a wildcard address, keep the system's choice.

**Only argued.** No read is made to hear `EAGAIN`, so there was none to remove. Replies carry the acknowledgements. Socket memory
accounting did not show in the profile.
