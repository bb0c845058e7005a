# 131. The generator's and the client's share

**Problem.** The generator shares the machine, and cost about as much for each request as the servers did ([journal 61](61-the-tail.md)). A faster worker alone would have changed nothing.
The rule was to change it only in ways that an application could copy, and to check every answer as before.

**What changed** (`26e51f3`, `a866c26`). This was written afterwards, from the commits; [journal 134](134-half-as-fast-again.md) could not measure their gain apart from the server's.

- Sessions and players number in the millions, so each is a cache miss. They are now fetched for a batch of answers, or of planned actions, at a time.
- Keys and numbers are written straight into a request, and the client copies less for each one. The client's path for a request is inlined into its caller.
- A top ten's players are fetched together before they are checked.

**I/O threads.** On the EPYCs an I/O thread spends two thirds of its time in the kernel, mostly for each packet, and a request waits for its round twice. With cheaper
threads, one of them can be given up for a third I/O thread. Single runs of 4 s, on two 32-vCPU EPYC VMs, with `--threads` and `--io-threads`:

| Threads + I/O threads | First host, 12M/s: reply p50, p99 in µs | Second host, 11.1M/s |
| --- | --- | --- |
| 11 + 2, as it was | 387, 1,583 | 417, 2,223; and 379, 5,055 |
| **10 + 3** | 245, 767 | 299, 1,047 |
| 9 + 4 | 253, 735, with three times as many actions taken over | |
| 11 + 3 | | 271, 1,551; and one run that fell 200 ms behind while the host was busy |

On the first host the workers polled throughout for the second and third rows, and for four fifths of the first. [Journal 61](61-the-tail.md) had found ten threads too few. They are now the default.

**What failed.** If two vCPUs share a core, a worker that polls with system calls slows its sibling. So we tried spinning on `pause` for 5 µs after each empty poll. In alternating
seconds at 12M/s, p99 was 879 and 791 µs with it, and 959 and 1,151 without; with 20 µs it was 1,599 and 831. A second trial was lost in the host's noise. That is no evidence, and it was dropped.
