# A worker that dies loses nothing

**The problem.** At 13c9553 one `kill -9` of a worker at 6M operations a second rolled the whole cluster back, and lost about 350,000
answered operations. They were lost only because they were in that process's private memory. The machine still had every byte.

[mechanisms.md](../crates/worker/src/tail/mod.rs) says what was built. This says why, and what it costs.

## What outlives the process

| Option | Verdict |
| --- | --- |
| `write` each batch to a file before replying, as Redis does | Argued only. A stalled filesystem would stall replies |
| Keep the whole store in shared memory | Argued only. No reload, but a kill in mid-command leaves a broken table, and a crash from corruption is inherited |
| Reload, and replay the tail on top, with undo | Argued only. Everyone's commits would wait for the reload |
| Persist the tail as a shard with no data, release it, and load as usual | Chosen. It reuses reports, flushes, rollback and release unchanged |

## How the tail is written

The plan was to build each block in the shared memory, so that its bytes are written once. It was dropped before any code, for three reasons.
A block is a growing `Vec`, which becomes the `Bytes` that disk threads and sockets hold for as long as they like. Receipts are logged only at
the seal, so the open version needs a record of its own anyway. And a buffer for each shard cannot be published in one store.

So the worker copies. When anything is about to leave, it gathers what is new in the shards that it has touched into one small buffer, which is
in the cache, and appends that to a queue with one checksum. The call is inside `Worker::links` and `Worker::poll_disk`, the only ways out, so no
new feature can forget it. A ring would in time touch all of its pages, so the queue takes 64 KiB segments from a stack, and reuses the same few.

Two things are left out on purpose:

- **Dependencies.** The successor takes each version to depend on every shard, which can only delay a commit. A read then costs nothing but
  one record for each version. The price is that a second fault during the adoption spares fewer sessions.
- **Releases and expiry of receipts.** A receipt that comes back answers the same attempts as it did.

These were counted on a machine with a load average near 100, with a debug build, 1.2 million players and 400,000 operations a second of the main job:

| | One copy, two workers | Two copies, three workers |
| --- | --- | --- |
| A worker's shared memory, against its private memory | 1.2 MB of 267 | 2.8 MB of 277 |
| Answers checked, through a kill of one worker and then of all | 9,840,210 | 9,840,626 |
| Lost, wrong, rollbacks | 0 | 0 |

In the first, `perf` gave 0.4% of the event loop's samples to the tail's own functions. That leaves out its share of `memmove` (2.5% in all) and of
checksums (0.9% in all), and the notes of receipts, which are inlined. The cost at the highest rate was not measured here.

## Traps

A model, searched before any code, gave the rules. Building it found five more, all by reading:

- An adopted shard looks like any other, and its store is empty. A refill would snapshot it, a backup would tap it, and "memory is a copy"
  would keep it as the shard's data after its release. Each would have erased committed data. The first and last are planted bugs; the simulator has no backups.
- The leader admits a successor before the successor hears of it. In between, "I have flushed" would have closed shards that it had yet to adopt.
- It keeps its predecessor's tenure, and copies refuse a stream with a lower number than one that they have seen. The tail counts its processes, and
  streams are numbered from that.
- A move that was under way would hand the shard to a node that may lack the tail. Admission calls it off.
- With two copies, the other nodes can commit the tail while the successor's own disk is still reading its files. Releasing then would make the load fail, and move
  the shard. So the release waits for that disk, though commits do not.

A later review found one more, on real processes. A supervisor that was stopping started no successor. So workers that were killed within 2 ms before
`SIGTERM` lost what they had answered, in four runs of four, and the stop took 3 s. Each now gets one last successor, which is told to stop once its
event loop turns. In 32 runs with gaps of up to 10 ms, nothing was lost, and no stop took over 0.4 s. With two copies this is not certain, since the other nodes may leave first.

Twelve bugs are planted, and random runs catch each. The simulator kills a worker between any two writes to its tail, and tears the one that it is in.

## What is not done

The successor opens its copies as any owner does, and that reads all their files. Every commit that depends on it waits meanwhile. The
longest commit in the runs above was 324 ms with one copy, and 718 ms with two, on that loaded machine. It grows with the size of a worker's files, and
past 0.9 s it holds up replies too. Appending without reading would avoid it. But a copy would then vouch for a position without knowing that it
has the blocks before it, and a disk that had been swapped or wiped would count as a holder. That needs a design of its own.
