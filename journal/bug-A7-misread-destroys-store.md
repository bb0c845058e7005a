# A7. One misread at a restart destroys the embedded store's last commit

**How it showed.** One read of `store.redb` came back with a wrong bit while a killed coordinator was starting again. From then on the
store was refused as damaged, on a sound disk.

**Cause.** redb took the last commit for a torn one, and went back to the one before, in the only file.

**Fix.** The file is read whole until two reads agree, with its cached pages dropped before each, and redb recovers a copy in memory.
A store that is refused has not been written to, so a fault that passes costs only that start.

**Tests.** `a_wrong_bit_that_is_gone_at_the_next_start_costs_the_embedded_store_nothing` (`stores.rs`), and
`a_read_is_believed_only_if_another_agrees_with_it` (`embedded.rs`).

**Cost.** A coordinator's start reads the file, of a few megabytes, twice.

**An independent attempt.** On real processes the store's files were garbled, cut short and deleted along with the node's, with two copies. Each time it was set aside or
found old, and written again. Nothing was found here, but see [E5a](bug-E5a-store-copied-file-by-file.md).
