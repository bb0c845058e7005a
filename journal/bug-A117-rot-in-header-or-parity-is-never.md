# A117. Rot in a file's header or parity is never repaired, so one more bit loses the shard

The independent check of the fixes to storage found it.

- Promise: P58 (damaged files are found, and written again), P1; journal 400 ("commits nothing on a log whose redundancy is spent"). Sibling of A92 and A93.
- Trigger: one bit of a snapshot's file header (byte 20) or of a parity record (byte 170) rots. The file is still in place after 70 s, and status is healthy; a bit in a record is repaired in about a second. Later, one more bit in that stripe, which alone is mended, gives "No copy has it" at a clean restart. So it takes two faults, with time to repair between them.
- If the first bit rots while the node is stopped, nothing is logged. If it rots while running (--running), one line is logged, but the file is still not written again.
- Cause (by reading): crates/log/src/replica/files.rs:134 records any flaw of a survey as first_flaw, even in a whole snapshot, which cannot be torn; :175 then has the scrub ignore it and every later flaw outside records. is_suspect is set only if a data record was mended. In --running the script's write changes the file's time, which causes a new survey ("something else has changed the files"); silent rot while running was not tested, and the scrub may well catch that. The wide stripe covers the header and narrow parity, so it is spent.
- Repeated: 7 of 7 on c5ff1759 (header and parity, stopped and running). Holds without the first bit, or with it in a record. A random flipper also lost shards on files that were flipped twice, with two copies too.
- Last release: not run; it has no parity, so the second bit alone loses the shard (A93).

**Fix.** A survey no longer asks which records were mended. Any flaw makes a whole snapshot suspect. In a segment, the copy claims nothing by the write that holds the first flaw, or by any later one, though a load may still use them. If one of those blocks is committed, the owner writes it again at once. A torn write was never acknowledged, so it still calls for no repair.

**Cost.** A torn segment of an earlier release may be written again once, since its torn tail looks like rotten parity.

**Test.** `A117_rot_in_a_header_or_parity_is_never_repaired.py` in `tests/bugs/cases`. `a_bit_that_flips_anywhere_while_nobody_runs_calls_for_a_repair` in `crates/log/tests/damage.rs`.
