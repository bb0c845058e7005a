# 740. A full worker

**Problem.** A cluster that refused every write for memory was `healthy` ([B180](bug-B180-full-cluster-is-healthy.md)).

## When a worker is full

| Option | Verdict, by argument |
| --- | --- |
| The leader adds up the shards, and compares with its own `max_memory` | It misses subscriptions, and each node has its own limit |
| The worker is past its limit at the moment of its report | Keys that expire or are consumed keep it crossing, so this flaps. And values of 10 MB stop fitting while it is still under |
| Any write has lately been refused | One absurd `SETRANGE` would page an operator. And a full worker that nobody writes to would look well |
| It is at 90% | A cluster that takes every write would not be `healthy` |
| **It has been past its limit, or a write has not fitted into the last sixteenth** | Chosen. It lasts until a sixteenth is free, or for five seconds with no refusal |

A write that is larger than a sixteenth of the limit can still be refused by a worker that is not called full. Its error says why.

## Who ignores it

A full worker puts no data at risk, and a restart is how its limit is raised. So the leader's own `healthy`, which drains and the simulator read, leaves it out, and the report for operators adds it.
`up` and `node` wait for `healthy_but_for_memory`, which `status --json` also gives to scripts.

**Tests that changed.** The helpers that wait for health now accept `healthy_but_for_memory`, as the procedures do: `Status::wait_until_healthy`, `healthy` in `tests/bugs/rig/cluster.py`, and `wait_healthy` in `outside/cluster.py` and `outside/machines.py`.
They wait for exactly what they did before.

**Cost.** One comparison each time that a worker is weighed, and about 12 bytes in a report that carries states.
