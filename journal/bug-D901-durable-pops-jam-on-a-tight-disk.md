# D901. Durable consumers cannot work off a queue on a tight disk

**Fixed,** before any release had it. It came with the fix of A634, and that fix's independent tester found it.

- **How it showed.** On a disk that served only reads and deletions, `BLPOP` gave 235 of 500 jobs and then hung.
- **Cause.** Each pop logged its element for the shard to return, and so used up the room that deletions have.
- **Fix.** On such a disk the record has no push, so only the gateway can undo the pop.
- **Test.** `a_withheld_pop_does_not_log_its_element_on_a_full_disk`.
