# 17. Direct I/O, and what deleting costs

**Problem.** At full load 128 copies each sync a block every 50 ms, about 1 GB/s in all, on the cores that also serve.

**Measured** with `cargo run --release -p tidemark-log --example append -- DIR 128 400 4` on a 32-core Xeon VM (virtio
disk, ext4 mounted with `discard`), patched for each variant. It offers 1,048 MB/s. Three interleaved runs each.
**The machine was busy with builds**, so the CPU column is the one to trust; it includes hashing on both sides.

| Variant | CPU s/GB | MB/s | To persisted, p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| Buffered | 4.4, 6.8, 3.4 | 1046, 1046, 1048 | 3.1, 5.1, 2.8 | 35, 80, 64 |
| `O_DIRECT` | 1.5, 1.3, 1.2 | 1001, 1048, 996 | 36, 1.3, 2.8 | 112, 67, 121 |
| `O_DIRECT`, `fallocate` 8 MiB ahead | 1.3, 1.1, 1.0 | 1048, 1048, 1048 | 1.1, 1.1, 0.8 | 3.5, 61, 2.1 |
| `O_DIRECT`, each copy pruning every 2 s | 1.4, 1.3, 1.3 | 964, 966, 976 | 14, 19, 22 | 183, 212, 229 |

One run of plain `O_DIRECT` at a quieter moment gave p50 1.2 ms and p99 3.4 ms.

**Choice.** `O_DIRECT`, for a quarter of the CPU. Each write is padded to 4 KiB, so no sector is written twice and a torn
write cannot harm a synced one; a tiny block costs 4 KiB until the next snapshot. Where the file system refuses, the file
stays buffered.

**Not settled.**

- `fallocate` saved about 15% of the CPU and had the better tail in each pair, but the quiet run matched that tail without
  it, and it holds up to 8 MiB a copy beyond the data. It is not in. It deserves a run on an idle machine.
- Deleting is not free here, as we had assumed. Pruning as fast as we write raised the p99 to about 200 ms, and in one
  further pair `fallocate` did not cure that (314 and 262 ms). The `discard` option is the suspect; that was not tested.
  Reusing segments would avoid the deletes, and the format allows it, since a record is valid only under the file number
  that it was written with.

**Two spoilt measurements.** The first p99s were just each copy's first block, which made its directory; the benchmark now
warms up. A later series was thrown away: its runs were cut off before they cleaned up, and each surveyed the last one's files.
