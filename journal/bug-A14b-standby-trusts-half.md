# A14b. A standby trusts half the witnesses

**How it showed.** By reading, and then in the simulator. A standby that had read the store with no gap over 300 ms took over with one of two
witnesses. If that one lagged, and the store went back between two reads, announced changes were lost.

**Cause.** Safety rested on a store taking over 300 ms to be put back.

**Fix.** The shortcut is gone. Every claim needs a check, and with one copy a check of two witnesses needs both.

**Test.** `a_standby_does_not_take_over_with_one_of_two_witnesses`.

**Cost.** With two nodes, losing the leader's machine stops the other until it returns. Losing the standby's does not.

**An independent attempt.** By reading, every path to a claim goes through a check, and a check needs more than half of each group. Nothing was found.
