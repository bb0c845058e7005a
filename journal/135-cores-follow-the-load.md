# 135. Cores follow the load

**Problem.** The servers used 16.7 cores at any rate from 3M a second up, because a worker polled as soon as its requests came less than 6 µs apart.

**How these were measured.** The main job with a million sessions, on a 32-vCPU Xeon VM, with 16 workers, 11 generator threads and 2 I/O threads. A temporary patch
read its switches from a shared file, so that one run could try each for about a second. The p99 is the median of that second's ten windows. **Each figure is one such second.**

| At 6M a second | Server cores | Reply p99, µs | Beside two busy programs |
| --- | --- | --- | --- |
| Pinned, and polling: as it was | 16.8 | 267 | 431, 311 |
| Not pinned, and sleeping | 9.7 | 1,263 | 2,047 |
| **Pinned, and sleeping** | **8.6** | **407** | 3,615 |
| The same, and the I/O thread writes only every 200 µs, or 350 | 8.0, 7.5 | 551, 695 | |
| The same, but the worker naps until 200 µs after its last batch began | 8.3 | 551 | |
| The same, but the worker polls for 20 µs first | 10.5 | 439 | |
| Allowed its own core and every free one, so that the kernel can dodge | 8.9 | 863 | 3,839 |
| Two workers pinned to each of eight cores | 8.2 | 615 | 607 |

**The wrong guess** was that a sleeping worker would be woken for every small packet, and that a timer would be needed to gather batches. It gathers them by itself. A write that wakes
a worker takes the I/O thread about 10 µs, so its round of eight workers slows to about 190 µs, and a batch grows to 70 requests. The kernel is then 14% of a worker's time.
A nap saves little more, and would cost a client that waits for its replies a nap on every round trip. What matters is the pinning: it is worth a core, and two thirds of the p99.

**Neighbours.** Sleeping is what the table's third row pays for: Linux gives a waiting thread to the next core that falls idle, and a sleeping worker's core falls
idle thousands of times a second. Two remedies were built.

- *Pair the workers on fewer cores* (`10edb02`), which is the table's last row. It leaves cores to the neighbours, but it only works while two workers fit on one core.
- *Poll while another program keeps taking the workers' cores* (`c19db96`). The cores then never fall idle, and the neighbours stay on the free ones. It works at any
  rate, and a worker that is nearly full needs the same permit to poll, so this was kept. Its price is that the servers use 16 cores again for as long as the neighbours stay.

On a 32-vCPU EPYC VM, at `37f7492` and 6M a second beside two `sh -c 'while :; do :; done'`, one run of 6 s had a reply p50 / p99 / p99.9 of
235 / 743 / 1,407 µs and a commit p99 of 71 ms, on 16.7 server cores.
