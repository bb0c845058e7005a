# D51. A second machine with an id in use was admitted if it gave the same address

**Found by** an independent check of the operator's tools, on real processes, in three runs of three.

**How it showed.** Every machine had one config, with `listen = "0.0.0.0"`. A fourth machine started as node 2. The two were admitted in turn for as long as both ran.
With one copy there were 17 rollbacks in 12 s, and nothing named the cause. No confirmed write was lost. That breaks P21 and P56.

**Cause.** The leader told two machines apart only by the address that each gave, which came from the config.

**Fix.** A join names the run of its supervisor, and `leader/admission.rs` compares runs.

- A process that is on record, or that has the same supervisor as the node's other workers, is admitted as before.
- A new run is held back while another is connected and has spoken within half a lease. If that one still speaks a lease later, the new run is told `is already running`.
- A run that has been told so is refused until the other has been silent for five seconds, as at another address. So it does not take the id when the first machine pauses or restarts.
- A new leader takes the joins of the runs on record first.

Refusing at once would have been simpler, but would keep out a node that had really restarted, and its supervisor would then back off.

**Tests.** `a_second_node_cannot_take_the_id_of_one_that_runs_by_giving_the_same_address` in `crates/cli/tests/wrong_disks.rs` failed before the fix.
Two tests in `leader/tests.rs` give the bounds. In the simulator each loss of power begins a new run.

**Cost.** `Join` has a new field, within protocol 8. A node whose old links were not closed, as after a loss of power, waits until half a lease after its last word. Its old lease lasts longer than that.
A replacement that is started while the old machine still runs waits for five seconds after that has stopped.

**What is left.** A leader knows only what it has heard. If the first machine is away for five seconds, or the second reaches a new leader before it, the second gets the id. The first is then the one that is told `is already running`. The case of a new leader is [D68](bug-D68-second-machine-and-a-new-leader.md).

**An independent attempt.** A check ran 38 faults under load, with a second machine or with relays. No data was lost, and a node that had only restarted was never refused. Twice the second machine took the id, since the first restarted within seconds of the coordinator, and the first then stayed refused.
