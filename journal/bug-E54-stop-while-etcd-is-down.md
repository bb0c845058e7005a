# E54. A clean stop while etcd is down loses answered writes

**Open.** A tester of the fixes for clean stops found it, on real processes. 253b789 does the same.

**How it shows.** etcd's members are stopped, and the nodes are stopped up to 4 s later. The next start rolls back, and 4 to 236 answered writes were lost in each of 13 runs. That breaks P52.
Sessions are told, and nothing that was committed is lost. Machines that run both did this at every shutdown, since the service's unit was not ordered after etcd's.

**Cause.** Nothing commits without the store until a coordinator [does without it](bug-D33-old-member-breaks-etcd.md), which takes 10 s and two copies. A stopping worker waits for only 4 s.

**What was done.** `deploy/tidemark.service` is now ordered after `etcd.service`, so systemd stops a machine's node before its member of etcd. That was not run. Other machines' members may still go first.

**What would fix it.** With two copies, coordinators could ask stopping workers and their supervisors to stay until the fallback, as they do while a dead worker is being freed. With one copy they would have to stay until etcd is back.
Neither has been built yet.

**Test.** `a_stop_just_after_the_shared_store_has_gone_costs_no_rollback` in `sim/tests/stops.rs` is expected to fail.
