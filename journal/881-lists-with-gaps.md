# 881. Lists with gaps

**Problem.** A list's indexes were consecutive, so `LREM` and `LINSERT` moved and logged every element up to the nearer end. 100 `LREM`s near the middle of 500,000 ids logged 1.2 GB in 18 s. One job among 300,000 of 1 KB was too much work.

| Option | Verdict |
| --- | --- |
| An effect that says "remove, and close up" | Argued. It computes, so it is wrong over a snapshot that is newer than it |
| Gaps alone | It mends `LREM`, and leaves `LINSERT` as it was |
| Pushes that leave 255 free indexes between them | Argued. Every push logs a byte more, old lists have no room, and with so few bits about 150 elements move for each insertion that is aimed at one place |
| **Gaps, and 64 bits of fraction** | Chosen. A whole index keeps its opcode and its bytes, so old logs need no change. Opcodes 34 and 35 carry a fraction |

Once 64 insertions have used up one gap, the neighbours are spread out, and the more of them move the further apart they must end. Four ways of aiming 4,000 insertions each stay under 50 effects for each.

Positions can no longer be worked out from indexes. The cells now lie in chunks of 256 and not in a `BTreeMap`, and a look-up by position counts its way past chunks from the nearer end, as Valkey's does.
A list that has changed only at its ends is still found by arithmetic. A tree with counts would bound the other case too, but every push would pay for it.

| One run each, on a loaded machine | Before | Now | Valkey 9.1 |
| --- | --- | --- | --- |
| 100 `LREM`s in 500,000 ids | 18 s, 1.2 GB | 0.6 s, under 1 MiB | 0.4 s |
| One job in 300,000 of 1 KB | Refused | Removed | Removed |

The figures before and Valkey's are those of the report that found it. `tests/long_keys.rs` in the store guards these by counted work and logged bytes.

**What it costs.** `LINDEX`, `LSET` and `LRANGE` in a list with gaps pass one chunk for each 256 elements. An earlier release would take a list with gaps for a longer one, but no release opens a later one's files.
A short list takes a little less memory, and is counted so.
