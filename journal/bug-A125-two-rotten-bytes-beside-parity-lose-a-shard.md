# A125. Two rotten bytes where a block meets its parity lose an only copy's shard

An independent check of the core found it.

- Promise: P1. The design says that a load mends "a run of 64 bytes in any write", and the contract relies on that for one copy. Sibling of A93 and A117, but it takes one fault.
- Trigger: one copy. While the cluster is stopped, two adjacent bytes rot: the last of a write's block, and the first of its parity's header. The shard then has "No copy has it". Any run across that border should do the same. A small `SET` logs about 110 bytes, so that is over a third of the 64-byte runs that touch it.
- Cause (by reading): crates/log/src/appender.rs:61 puts narrow parity directly behind the bytes that it protects. One run spoils both, and `find_parity` (crates/log/src/salvage.rs:115) then finds no header. Wide parity should still mend it once the stripe is full, so this affects a file's last 256 KiB, and all of a small file. Wide parity has the same border if its stripe ends within 63 bytes of a sector's end; that was not run.
- Proposed fix: leave at least 63 bytes between a stripe's last record and anything that its parity needs, or state the exception in the design. Test by sliding a run of 64 bytes over every offset of a write.
- Repeated: every run on b27e8722. It holds if the 64 bytes before the border rot instead.

**Fix.** A blank record of 64 bytes now comes before every parity. Reading the code found a sibling. A run from one write's padding into the next write made the load give up on that write, without trying its parity.

**Cost.** 64 bytes for each write, nearly always within its padding.

**Test.** `A125_two_rotten_bytes_beside_parity_lose_a_shard.py` in `tests/bugs/cases`. `a_run_that_reaches_into_the_parity_or_the_next_write_is_mended` in `crates/log/tests/damage.rs`.
