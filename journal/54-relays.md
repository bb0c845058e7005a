# 54. Relays

**Problem.** With 1,024 workers the leader's machine had to move 75,000 small packets a second, and could not ([51](51-a-leader-of-a-thousand.md)).
Commit p99 was over 2 s. Standbys took over from a leader that was only slow, and one healthy machine was rolled back.

**Options.** Only the last was built; the rest were argued.

1. *Longer versions and leases.* Measured in 51: stable, but commit p99 of a second, and 3 s to notice a lost machine.
2. *Each node merges its own workers' messages.* No help with one worker a machine, which is the target.
3. *Sub-coordinators* that merge reports and grant leases of their own. The fewest bytes, but fencing would rest on a second tier of clocks, and
   the leader's bytes, 7 MB/s, were never the trouble.
4. *The leader appoints relays in the view.* It would route around dead ones, but a worker needs a route to get the view.
5. *Relays that only multiplex,* chosen from the config. A link through one is still an ordered stream that may break. So nothing about safety changes,
   and the leader's logic hardly does.

Clients' trunks did not fit: their channels close only all together, and each carries its own copy of a broadcast.

**What must not happen,** and what prevents it. Each is a story in `sim/tests/relays.rs`.

| Danger | Answer |
| --- | --- |
| A lost relay makes 32 healthy workers look dead | A lifeline uses two, and goes direct while neither confirms that a coordinator heard it |
| It stops commits | The links to standbys take other relays, so detours work. After 300 ms the leader's link takes the next |
| A slow leader makes everyone go direct, which is the old overload | A relay answers for itself, and only its silence counts. Links to a dead coordinator wait at the relay |
| A paused relay breaks no link, so a new leader is never heard | With no leader for 700 ms, every link is made again |
| Takeovers feed each other | A coordinator that is deposed alive doubles its patience for a minute. A crash does not, so failover is as quick as it was |

The extra patience that a crowd's workers had ([52](52-a-stalled-path.md)) is gone. It let leases lapse, and new links no longer reach the leader.

**Tests.** One simulator seed in four now runs as a crowd, with level cuts, relays, and three more faults that may cost no rollback: a relay is killed, or
paused, or one link to it stalls. 20,000 seeds were clean. With the lifeline's two answers, the 700 ms and the doubling all taken out at once, four of the five
stories failed. Two runs of `tidemark chaos --relay-above 0 --copies 2 --etcd`, with 93 faults, found no violation.
The runner's `stall-link` reached a relay's link to the leader only if it drew that relay's own node. It now goes on to stall the relays that the node uses.

**Relays that cannot reach the coordinator.** Since only a relay's own silence counted, workers would wait at relays that were all cut off from a sound
coordinator, and nothing committed. We found that by reading, and the story `workers_do_without_relays_that_cannot_reach…` fails without the cure.
Having such a relay keep silent, or going direct after a few seconds with no leader, would each bring the crowd down on a leader that is only slow. Those were
argued and not built. A *scout* tells the two cases apart: a direct link that asks for echoes and does not join.

**A scout at first asked for one echo,** and its word stood until a relay brought one. In the simulator, a coordinator that ran for 5 ms in every 305 then
drew 245 direct links from six workers, in eight runs of 30 s. A scout now needs eight echoes in a row, and a direct link that fails ends its word. The same
runs draw none, nor do thirteen other rhythms. Scouts are still connections, one from each worker for every three dead ends. No real crowd has been tried so.

**Cost.** A report waits up to 5 ms and takes one more hop. Its path has two legs that can stall, and one of them holds up 32 workers. A node has one more port.
A dead relay stays in everyone's list until the config changes, and costs a worker one try now and then. Supervisors still ask the coordinators directly, while
they start and when `/health` is read. `bench-cut` does not use relays. [Journal 55](55-relays-on-real-machines.md) has the measurements.
