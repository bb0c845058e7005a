# A99. A stall of 4 s makes each durable `BLPOP` drop a confirmed job

**Who found it.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: "A blocking pop gives each element to one client" (P79). Without a token one is lost only "if its client or gateway dies between the pop and the reply", and a blocking command's wait "counts toward no timeout of the gateway's" (docs/clients.md, Blocking commands).

Trigger: commits stall for four seconds, here because the coordinator is paused. Nothing dies, no connection breaks, and there is no rollback. Each consumer on the durable port whose `BLPOP jobs 0` pops in that time gets `INDOUBT`. Its pop then commits, so a job whose push was confirmed is given to nobody.

**Cause.** A look has the deadline of any plain write (crates/gateway/src/blocking.rs), so `settle` (plain/pipeline.rs) throws away a reply that it holds, which is the only copy of the job, although the client asked to wait without end.

**Fix.** A blocking command has no deadline. Its reply is held until the commit, and what it popped is put back if its client leaves ([390](390-a-blocking-command-has-no-deadline.md)).

**Test.** `A99_stalled_commit_drops_a_popped_job.py` in `tests/bugs/cases`. Also `a_popped_element_is_held_through_a_stall_and_popped_again_after_a_rollback` in the gateway's `blocking.rs`.

**Cost.** In a fault, the reply can come later than the command's own timeout.
