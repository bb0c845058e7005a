# A380. A write that passed a late etcd is lost unnoticed

**Fixed** by [910](910-commits-wait-for-etcd.md). It came with [851](851-a-late-store-is-left-at-once.md), which called it a limit. [A reader](890-the-failover-read-by-someone-else.md) showed that it is a trade, and it was then staged.

- **Promise:** P1, and that etcd shows the disks to be old.
- **Trigger:** etcd is late by half a lease, a write is confirmed, and the cluster stops before etcd has caught up. Most nodes then start from snapshots that have all that etcd has.
- **How it shows:** the key has its old value, and `status` says nothing. No disk has the write, but 379a4245 would not have confirmed it for the first seconds of etcd's delay.

**Test.** `A380_a_write_that_passed_a_late_etcd_is_lost_unnoticed.py` in `tests/bugs/cases`.
