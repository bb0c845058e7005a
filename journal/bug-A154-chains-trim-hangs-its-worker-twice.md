# A154. A chain's trim of gigabytes gets its worker killed twice, and the chain stands in part

An independent check found it on 8a31f413. It is what [A146](bug-A146-push-moves-long-members-into-a-chains-trim.md) did not try. It needs no fault, but a key of gigabytes.

- **Promise:** P73. "A chain stands in part only if an operator gives up or restores one of its shards" (contract, Chains). Also P48.
- **How it shows:** A146's scene, with 450 members of 4 MB and the default `--on-crash recover`. The worker is killed as hung, twice, and its shard is out for about 10 s. The payment stands, and the trim gets `ERR this command has crashed or hung its worker twice`. Before A146's fix the chain stood in part too, with `ERR too much work`.
- **Repeated:** 2 of 2 on a busy machine. A fast one may finish in time. It holds if the new members have the worst scores.
- **Cause:** a held step has no limit on work (crates/worker/src/shard/steps.rs:206), but the watchdog allows a turn 3 s (`MAX_TURN_TICKS`). `Refusal::Fatal` then becomes the step's result. A146's case runs with `--on-crash rollback`, which kills no worker.
- **Proposed fix:** have a trim need its key unchanged if the longest members that a hold lets others push into it could take a step past a bound on work. Boards of short members would go on sharing. It was not tried.

**Fix.** A trim needs its key unchanged if that has over 300 MB, which is a request's limit on work. Below that, the step's lack of a limit covers it.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** Others' writes to such a key wait for a chain that trims it, and such chains run in turn.
