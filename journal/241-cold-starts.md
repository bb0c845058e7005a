# 241. Cold starts

**Problem (D80).** At 496776a a blackout of 512 nodes cost 22 rollbacks, and 384 nodes on 14 cores never became healthy. These had two causes.

## A rollback for each machine that came up

A new leader waited one lease for everyone. After that, each worker that joined had restarted, and cost a rollback of its own. In the simulator, 64 nodes that came up over 5 s cost three.

| Option | |
| --- | --- |
| Wait longer for everyone | Argued. No time is long enough, and one dead machine would delay every start |
| Fail every worker that has not joined, with the first | Built, for when most recorded processes are unheard. Nothing of theirs can be spared anyway |

They now cost one, and so do 1,000 simulated nodes that come up over 5 s. That test takes half a minute, so at first it ran only with `--ignored`.
The fix also hid a planted bug that needs a view in which absent workers still serve. So that plant turns the fix off too.

## Waiting was more work than serving

An idle cluster of 64 nodes with relays takes 1.15 cores in a debug build, of which the workers' event loops take 0.3. With no leader, on two shared cores, they took 0.55 of the 0.94 that the cluster got,
and it opened 1,050 connections a second. So a cluster that fell behind stayed behind.

- A worker with no leader, or with shards to load, woke every 5 ms. After two seconds it now wakes ever more seldom, down to ten times a second.
- The supervisors that wait to say `ready` asked 333 times a second in all, each on a new link to every coordinator. They now begin at 200, and slow to 50.

The two were not measured apart. Each row is 64 nodes with 512 shards and relays, on cores that other work shared.

| Cores | Build | First start | After a blackout |
| --- | --- | --- | --- |
| 2 | Before | Not healthy in 40 s, in both runs | |
| 2 | After | 7.7 s | 13.5 s, one rollback |
| 3 | Before | 4.6 s | 5.6 s, one rollback |
| 3 | After | 7.2 s | 4.0 s, one rollback |

Two cores for 64 nodes is a little less than 14 for 384. **512 nodes as processes were not run,** since the machine was shared.
A slow start still moves some shards away from machines that are late, and then back.

## E74 is still open

[Its entry](bug-E74-lost-leader-costs-two-waits.md) has each witness say how long ago it confirmed the old term. A jump of that witness's clock would then end a lease early, which today only a coordinator's can.
A witness could give a count of the questions that it has had instead. A standby would ask for it as soon as the store stands still, and time for itself how long it stays the same. This is argued, and needs a model first.
