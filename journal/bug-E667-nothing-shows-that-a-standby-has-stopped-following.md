# E667. Nothing shows that a standby has stopped following

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** A standby whose follower had died looked just like one that kept up.

**Cause.** To the leader it was only an unfinished restore.

**Fix.** A standby's restore has its own kind of id, and its follower tells the leader every three seconds that it is at work. `status`, the metric `standby_stall_seconds` and an alert show when that stops.

**Cost.** One question to the standby's leader every three seconds.

**Test.** `E667_*.py` in `tests/bugs/cases`.
