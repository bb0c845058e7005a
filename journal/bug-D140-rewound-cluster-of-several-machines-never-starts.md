# D140. A rewound cluster of several machines never starts

**Fixed.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: after `rewind`, "Start every node". "The command checks the logs on its own machine, and the other nodes check theirs as they start" (docs/recovery.md, Rewind; P61). The listed steps end each wait.

Trigger: the guide's own steps, on three machines with one copy, 128 shards, 600 MB of data and sound disks that read 125 MB/s. `rewind` sees only its own machine's disk. The other nodes then read their logs over and over, and no coordinator ever leads.

**Cause.** With no leader, a worker makes its link again after 0.1 to 6.4 s (crates/membership/src/uplink/route.rs). The coordinator asks for every check anew on each link (crates/coordinator/src/log_checks.rs). The worker queues them all, and sends each answer on the link that asked, which has closed by then (`LogChecker::turn`). So the queue only grows. Each check also reads the shared log again.

**Fix.** A worker runs each check once for all who ask meanwhile, and keeps an answer that nobody is left to hear for the next to ask.

**Test.** `D140_a_rewound_cluster_of_several_machines_never_starts.py` in `tests/bugs/cases`.
