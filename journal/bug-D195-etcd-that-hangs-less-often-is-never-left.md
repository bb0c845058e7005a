# D195. An etcd that hangs every ten seconds or more is still never left

An independent check found it on 8a31f413. It is what is left of [D188](bug-D188-etcd-that-keeps-hanging-is-never-left.md), and no regression.

- **Promise:** recovery.md, "etcd is down": with two copies the cluster "does without an etcd that spends a fifth of its time on slow requests". Also P162.
- **Trigger:** D188's, but etcd works for 2 s between its hangs of 8.5 s.
- **How it shows:** writes are confirmed in 5 seconds of 25, just as before the fix, and the lead is claimed seven times in a minute.
- **Repeated:** 3 of 3, and once with 2.5 s between hangs. With half a second, or an etcd that stays hung, it is 25 of 25.
- **Cause:** an outage counts as one slow request, and three must end within `RECENT` (crates/coordinator/src/store_timing.rs:25 and 92), which is 20 s. So the fix covers only periods of under 10 s, and D188's case has 9 s.
- **Proposed fix:** as D188 proposed. Let two outages do, or keep each slow request for a time that grows with its length.

**Fix.** A slow request counts for ten times its length, but for 20 to 100 s. An outage's length now includes the request that ended it.

**Test.** `D195_an_etcd_that_hangs_less_often_is_never_left.py` in `tests/bugs/cases`.

**Cost.** Three outages of ten seconds within 100 s start a probation.
