# D179. An etcd that is slow only at times stops commits for half of the time

**Open.** An independent check of the fixes found it on b2099de7. It is a sibling of D146, and b27e8722 has it too.

- **Promise:** the contract's "Progress", and recovery.md: with two copies the cluster does without an etcd that is down, or whose writes keep being slow.
- **Trigger:** three machines with two copies. 60% of etcd's answers take 2.5 s, as when it is overloaded, and none fails. For as long as that lasts, writes are confirmed in only half of the seconds, and the lead is claimed every 7 to 20 s. If *every* answer takes 2.5 s, they are confirmed in all. No data was lost.
- **Cause:** one quick write resets the count of slow ones (crates/coordinator/src/store_timing.rs, `note_reply`), so the leader seldom leaves the store. Meanwhile each slow write lets a standby claim. Once it has left, a single quick write makes it step down to go back (store_access.rs, `fail_if_slow`), once after 26 ms.
- **Proposed fix:** judge the store by the share of recent time that was spent in slow writes. Go back only after several quick writes in a row, and wait longer after each relapse.
- **Repeated:** 4 of 4 (14 to 18 seconds of 35). The control had 35 of 35, twice. The delays are random, so list the case under `by_chance`.

**Test.** `D179_an_etcd_that_is_slow_at_times_stops_commits.py` in `tests/bugs/cases`.
