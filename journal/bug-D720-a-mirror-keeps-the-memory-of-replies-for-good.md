# D720. A mirror keeps the memory of long replies for good

**Fixed.** An independent tester of tails and mirrors found it in 0.4.0.

- **How it showed.** After a backlog of 100 KB jobs had been worked off, an idle worker held 533 MiB under a limit of 128.
- **Cause.** A mirror cleared each stream's buffer of receipts at a seal, but kept its capacity. It also reserved up to 1 MiB for each stream's next version, whether or not one came.
- **Fix.** Both buffers are given up at each seal. The next is reserved at its first byte, at the size of the last.
- **Cost.** One more allocation for each version of each busy shard.
- **Test.** `a_stream_whose_versions_are_all_trimmed_keeps_no_memory`.
