# The earlier scripts, an upgrade and a fresh clone

Someone who did not write the code ran these on release builds. The machine's load average was 150 to 450 on 32 cores, so a missed deadline says little.
No run found a lost write or a wrong reply. One found a fault: `backup s3:/bucket` wrote a local directory, which is now [refused](bug-A196-url-is-taken-for-a-local-path.md).

| Check | 7e871b64 | 799a1746 | f21aa697, the last change of code |
| --- | --- | --- | --- |
| The 312 scripts of earlier bugs | 275 held as they were. The rest are below | 142 of classes A and B held, 11 of them as our copies | 67 of classes A and B held, of 67 that there was time for |
| The 22 scripts of 17b4b48b's open bugs | 21 held, and the last once mended | 22 | 22 |
| Upgrades from the real 17b4b48b | 5 of the 12 kinds were run, and passed | After a stop, and after a kill | The same |

The C library in the last column was 799a1746's.

## Scripts that did not hold as they were

| Scripts | Why | Then |
| --- | --- | --- |
| E3, D165 | Open bugs | They still fail |
| E123 | It waits on the fast port, which is retired | Of our two cases one holds, and one shows the open bug |
| A9, D3's trim, B74's guard of waits | The same | Mended copies hold |
| D4's full shard | It waits for `healthy` at the memory limit | A copy that reads `healthy_but_for_memory` holds |
| A8 | The scrub never met the damage | A copy that restarts twice first, as A93's case does, holds |
| The late resent wait | A quiet shard committed the write before the kill, on 17b4b48b too | A copy with rarer commits fails on 17b4b48b, and holds now |
| D3's refused `ZADD`s, both of D5, D7, E1, E2 | A step of the scene failed on the loaded machine | Each held, unchanged, with fewer scripts beside it |
| A78, A91 to A93, A100, B74, B77, B89, B96, B98, D136, D148, D150, D151, D155, D156, E142, E146, E148, E151 | No scene. Many wait on the fast port, or send `MULTI CHAIN`; not each was traced | Our copy of each in `tests/bugs` holds |
| A86 | It failed, since putting disks back no longer ends a refusal over two histories | Our copy, which makes the choice, holds |
| D147, E144 | They missed their deadlines, on the loaded machine | Our copies hold. The originals were not run again |

## The upgrade

`outside/run.py upgrades` could not pass: it held the earlier release to the new rule for waits on the fast port. Connections from before the upgrade now get that release's rule.
It also stops etcd as the guide says, and adds streams with groups, fields' deadlines, two more databases, a function, a script, and 48 clients whose chains are open at the end.
Each run compared about 27,000 keys, after the upgrade, after a power cut, and in a restore of the old release's backup. Old tokens kept their receipts and their rollback.
After a kill, 8 to 27 chains that were never confirmed stood, and all were whole. It does not back out, which is the guide's optional step.

Three early runs, made side by side at a load of 350, ended on `TRYAGAIN` while reading the keys. Their logs showed late stores and slow nodes. No later run did.

## The outside check, on 7e871b64

- Of its 31 shapes 12 were run, and none broke a promise. But `mirrors` failed, since no debit happened to outlive its credit, which it asks for as proof. It was not run again.
- `letter` and `callers` passed. `stops`, `hosts` and `slowness` were not run.
- `limits` had two rules that were out of date: a rename no longer copies, and our DSCP marks overwrote those with which it singled out the relays. Mended, both pass on 799a1746.
- `features` passed 7 of 8. In one cut of a machine it reported P89, because two sound shards committed 3 and 15 ms after a lost one. All twelve took 0.27 to 0.41 s under a lease of 2 s,
  so the probes must have begun late, just before the rollback that the log shows. It was not run again on a quiet machine.

## The rest

- **Fuzzers.** All 14 ran for four minutes each on d05ccb96, at idle priority and with no sanitizer, and found nothing. That is thin: `stranger` made 836 runs, and `chains`, `native` and `gateway` under 9,000 each.
- **A fresh clone** of 8c7aad5c built and installed. The README's chain, the demo, the tutorial and the inventory service gave what their pages say. Each of the seven libraries ran its first snippet from outside the checkout, and its example.
  `up` and `demo` ran from the installed binary, and the Rust example from an outside crate. `cargo test --workspace` was left to CI.
- **Files as people save them.** 26 variants of a config with the new settings, and 25 of a workload with `order`, were read rightly or refused with a reason. Values typed in other spellings found the fault above.
  `archive = "~/a"` is taken for a directory named `~`.
