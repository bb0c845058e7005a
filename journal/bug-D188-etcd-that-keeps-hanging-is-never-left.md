# D188. An etcd that keeps hanging for under ten seconds is never left

An independent check of the fixes found it on 18703cee. It is a sibling of D179, whose entry notes that failing requests were left as they were. It is no regression.

- **Promise:** recovery.md, "etcd is down": with two copies the cluster "does without an etcd that spends a fifth of its time on slow requests". Also P162.
- **Trigger:** three machines with two copies. Again and again, etcd hangs for 8.5 s and then works for half a second.
- **How it shows:** writes are confirmed in 3 to 5 seconds of 25, for as long as that lasts, and the lead is claimed after each hang. If etcd just stays hung, they are confirmed in all 25. Nothing is lost.
- **Cause (by reading):** a call gives up after 5 s (crates/node/src/stores/etcd/api.rs), and `StoreTiming::note_reply` (crates/coordinator/src/store_timing.rs:70) does not count one that failed as slow. `Fallback::is_needed` (fallback.rs:144) wants ten seconds with no leader, and each short spell of work starts those again. So hangs of between 5 and 10 s meet neither rule.
- **Proposed fix:** count a run of failures as one slow request of its whole length. One outage then still condemns nothing. `RECENT` must hold three such runs, so it needs about 40 s, or should take two that fill most of it.
- **Repeated:** 2 of 2, and once with a proxy that held requests instead. The control held 1 of 1.

**Fix.** An outage counts as one slow request, when it ends. One that failed only a write counts only if the next request is slow too, since a store that is out of space answers a read at once. Writes were then confirmed in 25 seconds of 25, in four runs of four.

**Test.** `D188_an_etcd_that_keeps_hanging_is_never_left.py` in `tests/bugs/cases`, and `a_store_that_keeps_hanging_is_too_slow`.

**Two earlier attempts.** Counting each run of failures as one slow request gave 25 seconds of 25. But a store that is out of space can be read between its failed writes, and a story in `broken_store.rs` then found the cluster too slow to go back to it.
Counting only failed reads passed that story, and gave 3 seconds of 25.

**Cost.** Three outages of etcd within 20 s now start a probation, so the cluster is `healthy` 3 to 24 s later.
