# 646. The tests that changed since 15991d7d, judged

**These verdicts are model-labelled.** A language model that wrote none of the changes read each beside the old test. A row says so where something was also run.

| Change | Verdict |
| --- | --- |
| A132: a chain whose key would expire is now whole, where it was refused or paid back | Stricter. The test of a chain in part now gives up a shard, with the same assertions. We ran its old scene, a key that the chain itself sets to expire, on real processes. The chain was whole |
| A133: its case lost only its mark, and A20a's test now needs `accept lost-commits` | Stricter. The counters are the same, the refusal must outlast an emptied disk, and two tests also run after a rewind |
| B130: its case lost only its mark. The test of the unasked `MOVED` now lets that repeat | Stricter about order, since the old test demanded the bug. But it had lost its lone `WATCH`. **That is back,** and must get `OK` |
| B131: its case lost only its mark, and two tests of stray watches changed | As strict. One now changes the watched key first, which is when a refusal matters. The other demands two refusals, and no longer reads first |
| D179: its mark went, and came back. A unit test lost one assertion | The case is as it was. That assertion demanded the bug, and the new ones bound both sides |
| E40: one marked test became two | Stricter. The old scene must now pass, for all 6,000 commands. No test marks the crowded thread, and none did |
| E41: the same, and two other tests pause twice as many clients | Stricter. The old scene must now pass. The added steps come while the clients pause, and give the bystander no more time |
| E123: its case lost its mark, and a copy that names redis-py has one | Stricter |
| `expect_clean_exit` accepts a death by `TERM` | Slightly eased, and rightly: no process can handle signals from its first instruction. It needs a supervisor that has printed nothing, and that listens for signals before it starts any process |
| The short fault runs have a higher priority | As strict. No limit, seed or workload changed, and a timer or a lost wake-up would still show. Starvation was never shown to be the cause, though ([490](490-fault-runs-on-a-busy-machine.md)) |
| `test_a_new_connection_is_told_of_its_loss…` is gone | Rightly, as below |
| The checker's `has_confirmed` | Too wide, and **now tightened.** Only ioredis's connections to the fast port have the excuse. `a_wait_behind_no_write_gives_0_only_if_it_may_be_a_repeat` guards that. Six fault runs with the three stock clients passed |
| `tune_for_chains` raises the smallest bound on uncommitted bytes | Less strict than drawing every bound, but unchanged since chains were written ([152](152-checking-chains.md)). It stays. That bound is still drawn with other timeouts, so only the speed of a 1,000-byte bound goes unchecked |
| The story of a thousand machines had `#[ignore]` | It always had, so no check ran it. **It now runs.** It passes, in 42 s of processor time and 1.3 GB |

## The stock test that raced

We ran its scene 24 times. The wait got `ROLLBACK` in 19 runs, and `ERR` in five. In all five the write had survived, so the race was between a commit and the kill. It was not about when the gateway heard of the rollback.
No loss went untold. The gateway's `a_first_wait_still_tells_of_its_own_connections_loss_once` checks the same promise in both orders with no race, so no new test is needed.

In two of those runs the shard stayed out of service for over 7 s. A third such run was timed: 68 s, with a lease of 60 s. We infer that the leader waited out that lease, and did not look further.
