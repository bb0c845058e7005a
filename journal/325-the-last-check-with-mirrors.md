# 325. The last check, with mirrors as the default

Someone who wrote none of the product ran these on optimised debug builds, at a load average of 70 to 320 on 32 cores. The first round was on ca4df881, and the second on the final code, 45eabb9c.
**Neither found a lost commit or a wrong value.** [E3](bug-E3-one-stalled-disk.md) is still there. **Two runs on the final code failed, each with one reordered pipeline.** The evidence points to a limit that the contract states.

| Check | ca4df881 | 45eabb9c |
| --- | --- | --- |
| The check of P1 to P72 that is kept outside this repository, unchanged | 29 of 34 shapes and cases held. Two broke P12 with one copy, which is E3. Three were vacuous, since no recorded client lost anything | The same. 53 promises held, and it does not check 18 |
| Those three (`disks-in-turn` and both floods), in a copy without mirrors | All held | All held. The widest loss in these two rows was 978 ms |
| `outside/run.py features`, seed 1 | Seven of eight passed. `moves` broke P85 twice, before E120's fix | Six of eight passed. `moves` and `recover` broke P85 |
| The 21 shapes of `outside/run.py` | 20 passed. `crashes-shifts` ended early | Only `crashes-shifts` was run, and passed |
| Its other seven jobs | Two rules were out of date. The rest passed, with all 12 upgrades from 496776a | Not run |
| The scripts of earlier bugs, also kept outside, unchanged | 113 of 121 held, with D5's, which E75 had stopped. E3's failed, and seven could not set their scene | Not run |

Most runs of the outside check turn mirrors off, so that something is lost. So a copy with mirrors ran on 7f725654: `rollback`, `moves` and `memory` of the features, and the shapes `two-copies`, `relays`, `shifts-two-copies` and `mistakes-two-copies`. All seven passed.
The shapes were not run with `--on-crash rollback`, nor with a second seed.

## The reordered pipelines

In each, the last commands of a pipeline at a cluster port ran while the first were redirected. The first guess was that E120's fix was incomplete.
But during both pipelines no client recorded anything, for 0.65 and 0.72 s. The first round's two cases have no gap over 0.02 s.
[The contract](../docs/contract.md#cluster-clients) counts a pipeline as ended once its client pauses for 0.5 s, and the checker does not allow for that.

A copy of the check then printed each long pause between two sends, and each long run of Python's garbage collector.

| Runs | Pauses of over 0.45 s within a pipeline | Reorderings |
| --- | --- | --- |
| `moves` twice and `recover` once. In `moves` the collector stopped all clients for up to 0.78 s | 31 | 0 |
| `moves`, with pauses of 0.7 s added | 213 | 6, each by the command that followed a pause |

So such a pause gives this symptom, and the check makes such pauses itself. The two failed runs did not record each send, so their cause is inferred, and they count as failed.
The check is unchanged, and can fail so again. It should record its sends, and excuse only the pair on either side of such a pause. An application whose collector stops it for that long is exposed in the same way.

## The outside check's other failures

- In `crashes-shifts`, a transaction past the bound on work got `INDOUBT` after 3 s, and not its refusal. That run's history was not judged. The likely cause is the load of 200. The transaction takes about 0.5 s of processor time, as on 496776a, and took up to 2.6 s on a cluster with no other client.
- One rule did not know that node 0's cluster ports also listen on 127.0.0.1. Another gave a machine 30 s to get a shard back after its second loss, though it is then sick for 40 s. Both were changed in 7f725654, and then passed. A second reader found that each allows only what the manual now says.

## The seven scripts

They are those of [277](277-the-last-check.md), which gives the causes. Each held in a copy with the change below. The copies were not kept, nor tried on a build that has the bug.

| Bug | The change |
| --- | --- |
| A4 | Node 0 keeps running. Node 2 dies 5 s before node 1 takes its address. That is a weaker scene, since the leader has by then given node 2 up. If both go at once, the cluster waits for witnesses |
| B1 | A longer wait for the sick node's shards |
| B7 | Three nodes and 96 shards. The steady client sent 726 commands, and lost 899 ms |
| C3 | Today's number for `Hello`, and a real stamp in the control |
| C6 | Today's number for `Subscribe`. The crafted names took 0.15 s, and the control 0.20 |
| D2 | `INDOUBT` is accepted beside `TRYAGAIN` |
| D3 | `accept one-witness` after the stop |

## As a new user, and as an old one

- From a fresh clone of fd661840, the release build's `up` and `demo`, the README's chain and each step of the tutorial gave what the pages show. `cargo test --workspace` was left to CI.
- `cargo install --locked --git`, outside any checkout, built ce38d6db, and its `demo` passed. It reused the compiled dependencies. A first try also reused our own crates from the clone, and proved nothing.
- 496776a wrote 50,050 keys of five types with two copies, gave 50 tokens and took a backup. It was stopped under durable writes, and in a second run killed. ca4df881 had every value and deadline, and every answered write, and restored both backups whole onto seven shards.
  A `RETRY` gave its old reply and did not run again. After the kill, each old token's next write got `INDOUBT`, as [the manual](../docs/clients.md#a-repeated-do) says.
