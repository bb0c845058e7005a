# E145. Relays hide a sick machine

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** In a cluster with relays, a sick machine that runs both a relay and a coordinator is never found sick, and keeps its shards.

Promises: a machine that loses packets is named by `status`, and its shards leave within about ten seconds, and above `relay_above` workers, relays change no promise.

Trigger: three machines with more workers than `relay_above`, so that each runs a relay. At the default that takes 43 workers each; here the setting is lowered. Node 1 loses 15% of its packets.

**Cause.** `Heartbeats::lateness` (membership/heartbeats.rs) takes the promptest hearer. It leaves out a coordinator on the worker's own machine, but not a relay there, and that relay answers as soon as any coordinator has (relay/mod.rs, `answer_signs`), its own included. So the worker times a path that never leaves its machine.

**Fix.** A heartbeat leaves out a relay on its own machine, as it does a coordinator there. It then speaks through a third relay, so that it still times two other machines.
If there is no third, [E144's rule](bug-E144-sound-machine-emptied-in-place-of-sick.md) applies.

**Test.** `E145_relays_hide_a_sick_machine.py` in `tests/bugs/cases`. The story `a_machines_own_relay_does_not_hide_that_it_is_slow`.
