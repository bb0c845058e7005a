# The release check

**The problem.** The [outside check](108-the-outside-check-again.md) had last been run as a whole before chains, scripts, messages, zones and upgrades existed, and on several machines
before the durable port did. Someone who had written none of the code listed what the README, `docs/` and the contract promise, and compared that with what the check required.
[docs/guarantees.md](../docs/guarantees.md) now has the list, and the figures.

## What nothing checked from outside

| Promise | Now |
| --- | --- |
| No reply waits for a disk | Two rules. This is the product's first claim, and it had none |
| Stock libraries with default options | `stock.py`. The older clients only imitated a library's repeats |
| Promises 7 and 8, messages, queues and trades on several machines | `machines.py` records every kind of client |
| Faults while builds are mixed | A third rule of the job `upgrade`. The first two only restart nodes cleanly |
| Chains through an old store, swapped disks and a clone | The shape `mistakes-apps` |
| Chains at the memory limit; `rewind` | A rule each |
| A machine at a new address, moving the only coordinator, and an etcd that is old or empty | The job `procedures`, under load |

No existing shape or rule was changed. New clients went into new shapes, so that the old ones draw the same faults.

**"No reply waits for a disk" needs no limit on time.** A bound on latency would fail on a busy machine, and pass with a fast disk. Instead every node's disk is frozen, so any reply at all proves the claim.
The rule must raise `--max-loss-ms`, because promise 5 holds a session back after a second. The documents had not said that these two promises meet, nor that a stalled store stops replies. They do now.

**A default stock client is allowed to break promise 2,** since it sends commands again unseen. Excusing whatever ran during a fault would have excused nearly everything of interest. The documents say
that `CLIENT ID` changes with the connection, so each pipeline ends with it, and only a trade that saw it change is excused. That was 325 of 194,885 trades on several machines, and 18 of those did run a command twice.

## The documents, to the letter

The README, the operations guide, all six examples and `deploy/test.sh` were followed as written. Four things were wrong:

- The guide had users of the Debian package copy a unit that names `/usr/local/bin`, over the package's own. The package's binary is in `/usr/bin`, so the node could not have started.
- The guide's user `queue` was denied `FLUSHALL`, but could grant it to itself with `ACL SETUSER`.
- Its `import` command is refused by a cluster with TLS, and it did not mention `--to`.
- `tidemark bench` refuses a cluster that holds the README's own `gold:ann`, and the README did not say that it needs an empty one.

## Failures on the way

- The first record of redis-py had 143,841 violations, which were the recorder's. That library takes the code off some errors and not others, and the recorder put it back on all.
- **Two whole runs were stopped, because we had starved them.** The first had eight shapes at a time on ten cores that compilers were also using, at a load average of 400 to 580. All eight runs that ended failed, and none got as far as
  its record. The second had six cores, nearly all of which `crowd` took. It passed once; its other mode and both of `forty-eight-workers` missed deadlines, and six rules failed beside them. Those six passed in the next run.
- **The third gave each shape about one core, and left out `crowd`.** Of its 56 jobs, 47 passed, and no record broke a promise. The other nine are below. No deadline, seed or workload was changed for any.

| Failure | Cause |
| --- | --- |
| `apps-shifts`: a backup gave up after five attempts | **A bug.** Shards do not migrate during a backup, but they did in the second between two attempts, and those migrations interrupted the next. The leader now waits 5 s after it last heard of a backup. The test is `no_shard_migrates_between_the_attempts_of_a_backup` |
| `zones`, twice: a machine that lost a fifth of its packets was not named in 30 s | A worker that finds its cores full counts no probe as late, so that its own load is not taken for loss. With three cores the machine was named in both modes |
| Four of the `crashes`: a transaction past the bound on work got `INDOUBT` | It takes 0.4 to 1.0 s of a core on this VM, as it did at 6d896ef, and the gateway gives up after 3 s. Its worker shared one core with the whole cluster and its clients |
| `forty-eight-workers`, and the rule with 64 workers: no answer from the coordinator, or no commit in a second | Entry 108 guessed at starvation. We measured it in a like cluster after a node was killed: the coordinator was always runnable, and got between a twentieth and a fiftieth of the processor time that the cluster used. Nothing gives it priority over the workers |

## The last check

Someone else who had written none of the code repeated it, on release builds. No check, deadline, seed or workload was changed. They added five gaps to
[the list](../docs/guarantees.md#where-it-stops), and tried three by hand with no faults: 5,000 pipelined renames in one numbered database kept their order on both plain ports, 19,824 pairs of reads
beside 1,694 chains never saw a credit first, and each of `bench`'s three clients got no wrong answer.

**First, `outside/all.sh --jobs 10` on f13cfaa,** with 6d896ef as the older build. Ten at a time was too many for 32 cores, since the largest shapes start together, and the load average reached 288.
All 77 rules held, and 44 of the 53 runs of shapes passed.

| Failure | Cause |
| --- | --- |
| `relays` and `relays-one-copy` in both modes, and `forty-eight-workers` with `rollback`: 1,061 to 2,317 locks each were taken early | **The VM's wall clock gained 0.4 s on its monotonic clock** in the first 90 s, and the recorder reads their difference only once. The pairs of times in its own log of faults show the same drift. With the final difference, the 47,562 attempts that came after the drift have no violation. Those records broke nothing else |
| `crowd` in both modes: not `healthy` 30 s after a drain was undone | Starved. Workers reported up to 2.6 s late and the store took up to 1.4 s over a write, so moves kept passing their 2 s limit and being called off |
| `forty-eight-workers` with `recover`: a backup gave up | Starved. Its last three attempts each met a worker that did not finish a handshake within a second |
| `zones-twelve-nodes` with `recover`: a machine that lost packets was not named and emptied in 30 s | It was named just as the time ran out. Lost packets go unnoticed on a saturated machine, which is the likely cause, but the log does not say when a worker is saturated. Earlier in that run, a node that had just been cut off was called slow |

**Then those nine on 6698c74,** which had meanwhile changed the probes, with the clock watched and steady. The first try was stopped after two minutes, because a simulator, four fault runners and a compiler had
started beside it. `crowd` had by then failed in both modes as before. Linux shares processors out by session, so all our clusters together had about three cores. The next try ran four at a time, each under a `setsid` of its own,
and added `zones` with `recover`. Nine of the ten passed, among them `crowd` with `recover`.

**`crowd` with `rollback` did not pass on the busy machine.** The other work went on throughout. By `/proc/PID/schedstat`, this shape had 2.4 to 5.5 cores, and usually over 100 threads waiting for one.

- In that try, while no relay reached a coordinator, five seconds passed with no write to all 132 shards committed within a second. Workers went on reporting about ten versions a second, with delays of up to 1.1 s,
  and with like delays before the fault.
- One more run had fewer neighbours, and met all 31 faults. Its 210,142 surviving operations broke none of promises 1 to 8. But the rollback that was due for a paused relay, worker 0 of node 1, also
  failed workers 3 and 26 of that node. A rollback takes every worker that has been neither heard nor vouched for in 270 ms, so starvation can do this. So could a paused relay that delays its own node's heartbeats,
  and the log does not tell the two apart. The next section has a run on an idle machine.

**Then 50056e1** changed the timeouts of pipelined chains. Only `apps-one-copy` was run on it, and passed in both modes with 5,017 chains.

## After the last fixes

Another checker who had written none of the code ran these on a release build of 3f0ced2, each once, with no check, deadline, seed or workload changed.

**`crowd` with `rollback` passed, alone on the machine.** It used nine cores on average. It met all 31 faults, and its six rollbacks for relays named only workers that had been harmed. The code agrees with starvation: every worker
and every supervisor of a large cluster sends by two paths that share no relay, so one paused relay silences nobody unless the other path, or the sender, is also held up. One run does not rule out a rare bug.
On a starved machine, a rollback can take healthy workers with it.

**Nine more runs passed,** five at a time at most: `zones`, `stock` and `apps-one-copy` in both modes, `apps-relays` and `apps-shifts` with `rollback`, and `apps-etcd` with `recover`. They ran 85,183 chains,
took 76,580 jobs and heard 1,071,167 messages. The nine rules of `additions.py` held. There was no time for the other shapes, modes and rules.

**The two last fixes were also read.**

- 50056e1 only moves deadlines later, and only after a chain has been answered, so it changes no answer. A pipeline of chains can now outlast `--op-timeout-ms` by more than before, and a client's own timeout must allow for that.
- 5a573df drops a lagging worker's link by the same code as a silent one's. A worker marks every published message in its shard's stretches, whether or not it knows of a subscriber. So a message that was missed shows as a gap
  when the shard is next heard from, and the subscribers are then disconnected.

**That does not hold for `expired` events,** which a worker makes only while it knows of a subscriber. We cut one gateway from another node's worker for 8.5 s, and let a key expire there after 7 s. The subscriber never heard of it,
stayed connected, and heard of the next key. With a `PUBLISH` in its place, the subscriber was disconnected. The cause is older than 5a573df. The contract's promise is about `PUBLISH`, so the code is unchanged, and
[the gateway's guide](../docs/gateway.md#messages) now gives the limit.
