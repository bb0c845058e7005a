# 420. Are the changed tests as strict as those they replace?

These verdicts cover the existing tests, checkers and stories that changed between 3dcb6e1e and d39f78d4. A language model that wrote none of those changes made them, by reading the diffs.
No test was run against a build with a planted bug. Another model judged the chains' tests in the same way. Changes that only follow a new signature or name are left out, and so is `models/`.

## Looser

All but E130 are settled.

| Test | What it no longer shows | What became of it |
| --- | --- | --- |
| Case A100, part 3 | The check refuses the chain, so no pay-back runs, and it would pass with no holds | Tightened. In case `A100_a_rival_spoils_the_key_of_a_pay_back`, a rival spends `swords` after the check |
| The scenario of a credit that overflows | The old one demanded A100's loss, but was also the shared test of each library's "needs repair". Python's own test now mocks the reply | Tightened. A scenario demands "needs repair" of every library. The proxy puts the error into a real reply, and `gateway/chains.rs` has the real fault |
| The two scenarios that stop a trade | The kill now precedes the debit | No need: `stop_midway` in `gateway/chains.rs` stops a chain after it |
| Case E130 | Its chain is refused, and never reaches the log. `gateway/chains.rs` checks only the plain format | **Not tightened.** A JSON twin of that test passed. We held it back, since their shared scene twice timed out on a very busy machine, waiting for the shard to be given up |
| `gateway/cluster.rs`: three removed tests of redirected pipelines | Their mechanism is gone. B77's cases and `outside/` check the order of forwarded pipelines, but not of those that ask for `MOVED` | One is back. The other two are about order, which the contract does not promise after `TIDEMARK REDIRECT` ([611](611-tests-that-are-gone.md)) |
| `gateway/cluster.rs`: a worker's own slots | It dropped `SCAN`. GLIDE's new test covers that on the fast port only | Tightened. It scans on both |
| Case B77, the pause | It ignores the drain's exit status. Its verdict is the same | No need: the undo may now interrupt the drain |

## The old one demanded wrong behaviour

| Test | Why the new one is right |
| --- | --- |
| `old_store.rs`: a frozen disk, the leader of two nodes, the store's machine beside a drained node, two stories of a lagging witness. `stops.rs`: the owners stop last. `machines.rs`: an emptied etcd | Each needed a lone witness, or one of two to commit alone (A81, A82). They now use more nodes, or assert the refusal. Two nodes thus promise less ([340](340-former-witnesses.md)). The drained node's story has a direct assertion in place of its planted bug |
| `wrong_disks/histories.rs` | A disk with later commits was refilled unasked. Both ways out are now tested, with exact counters |
| `blocking.rs`: a look with no answer | Its deadline dropped popped elements |
| `blocking.rs`: a stop | A stop made a last pop. It now must send nothing and say `INDOUBT`, which is as exact, though less useful to the caller |
| `bad_input.rs`: damaged data | One rotten byte is now mended, and a test says so. The refusal takes 300 |
| Chains: a later step that fails (in Rust and Python), `COPY` at the limit | They asserted A100 and A101. The new ones are stricter |

## As strict, or stricter

| Test | Change |
| --- | --- |
| Case A88 | Each container also has a new `/var/tmp` |
| Case B83 | It waits for the waiters to block, where it slept |
| Case B77, the old redirection | Only its layout |
| Case A78, the credit | A wrong layout costs one of eight attempts. Like its original, it passes if no trade gets through |
| Case B98, and the chain whose gateway and workers die | Another way to hold the chain midway |
| The chains' checker | A chain with a step that must fail may no longer run |
| `CLUSTERDOWN` in the simulator, the fault test and `outside/` | It is newly allowed, and must mean that nothing ran |
| The simulator's operator | `committed` may fall only during `accept lost-commits`, which one story uses. A random run now also fails on a dispute |
| `cluster_clients.rs`, `outside/features`, `forwarded.mjs` | They follow forwarding. The story still catches a planted bug, and an unasked `MOVED` is a failure |
| `long_jobs.rs`, `stops.rs` | They break eight sectors, since parity mends one |
| `named_disks.rs`, `repairs.rs` | The same assertions. The first turns the shared log off to set its scene, and the second stalls the disk until the order is given |
| D118's story, D83's test | They were expected failures. A story with a planted bug replaces D118's seed |
| Nine witnesses | It allows one more node to be shown the record, as designed |
| The log's format, `old_formats.rs` | The old bytes are still pinned and loaded, and there is one more release |
| The mirrors' model, the scripts' fuzzer | One more property, and more inputs |
| `bounds.rs`, the parser, the gateway's `scripts.rs` | Still exact. The refusal follows the command's name, and a load takes five requests |

## Not yet independently checked

The author of these verdicts made these changes in `clients/scenarios`.

- The two scenarios that stop a trade, and the one of a shard that moves, have a third node. Two nodes commit nothing while one is paused, and refuse to finish a drain. The shard now goes to node 2, and nothing else in the assertions changed.
- The proxy gives its made-up answers in order, by having the server echo them. Before, one could overtake the `+OK` to `TIDEMARK REDIRECT` on a new connection.
  The TypeScript library then read `OK` as a token and a result, so an `INCR` gave 75, the code of `K`. With that `+OK` delayed by 0.1 s, the old proxy gave `75 != 399` and the new one passed. A server answers in order, so this was the proxy's fault.
