# E900. A durable blocking pop cannot take a large job

**Fixed,** before any release had it. It came with the fix of A634, and that fix's independent tester found it.

- **How it showed.** `BLPOP` of an element of 56 MiB or more got `ERR too much work`, for ever.
- **Cause.** The record that lets a shard return the pop was charged on top of the pop's own work. Had it not been refused, it could also have been longer than a string may be.
- **Fix.** The record is not charged, and has no push if the reply has over 16 MiB. Only its gateway can undo such a pop.
- **Test.** `a_pop_of_the_longest_element_can_be_withheld_and_claimed`.
