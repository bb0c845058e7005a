# 37. What a real network showed

**Problem.** On 16 machines the main job kept its rate at once, but commit p99 was 377 ms against a target of 150. The machines and
the command are in [docs/scaling.md](266b-runs-on-many-machines.md). Each figure is from one run, on a noisy network.

**Too many packets.** The client wrote whenever it had anything. On loopback that is cheap, but here replies took 10 ms where an echo
took 1.8. A link now keeps a bounded number of batches unanswered, so a slow path gets fuller ones. Five servers, 1M operations a
second, `029f0ec` with the bound made adjustable:

| Batches in flight | Packets/s | Reply p50, ms | Reply p99, ms |
| --- | --- | --- | --- |
| 1,000 | 125,000 | 10.0 | 39 |
| 4 | 46,000 | 3.0 | 26 |
| **2** | 27,000 | 2.7 | 42 |
| 1 | 21,000 | 1.9 | 27 |

The tails are noise. One was quickest here, where packets are dear. We chose two on argument: with one, a worker that has a single
client is idle for every round trip. Nagle's algorithm was only considered; a hint that gets no reply would wait for a delayed ACK.

**Then the commits,** at 6M a second:

| Change | Reply p99, ms | Commit p99, ms |
| --- | --- | --- |
| Two batches in flight | 77 | 377 |
| Links resend after 20 ms (`TCP_RTO_MIN_US`), and unrelated work on the hot path | 46 | 283 |
| Tried: CUBIC in place of BBR | 65 | 248 |
| Tried: no snapshots at all | 11 | 74 |
| Tried: the old pacing, at 2 MiB/s in place of 32 | 11 | 80 |
| Snapshots paced evenly, at 2 MiB/s plus the logs' growth | 16 | 188 |
| And `net.ipv4.tcp_rto_min_us = 20000`, which reaches etcd's connections | 14 | 86 |

**Wrong guesses.** We blamed paused VMs and slow disks, but a probe on every machine saw no pause over 40 ms and no sync over 60,
but for a disk that we froze.
We blamed BBR. The clue was that a machine's output doubled for seconds at a time, from 60 to 120 MB/s: a snapshot goes to two other
machines, and everything else queued behind it.

Merely lowering the old pace would have been a trap. Its catching up was a multiple of that pace, so a busy shard's log would
have outrun its snapshot. Now the logs' growth is worked off over a quarter of a second, whatever the base. A refill still runs flat out,
and commits took up to 370 ms in the seconds after a machine was lost.

The 188 ms was four separate delays of 230–380 ms. Three of them left replies alone, which pointed to the only connections that
still waited 200 ms to resend: those to and within etcd. The setting is in the operations guide.
