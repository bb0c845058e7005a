# E130. A failed chain of over 16 KiB leaves no usable record for its repair

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it showed.** The record of a failed chain with a value of 40 KB was cut into lines, none of which was JSON.

**Cause.** The worker logged it as one line, and the node forwards at most 16 KiB a line.

**Fix.** The worker logs numbered parts of 7 KiB, each a whole record. Only a command that failed is given in full.

**Test.** `a_chain_that_a_fault_leaves_in_part_is_told_and_counted_and_logged_whole`. The chain of this bug's case is now refused whole.
