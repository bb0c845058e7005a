# 323. Trying to break the speed work

**The problem.** The changes of [280](280-sharing-redis-connections.md) to 288 touch every request. Someone who had not written them read them, and ran debug builds of 28a9e304 and 8e756eeb
on three nodes with two copies and mirrors. The second build had the alarm's fix. Nothing lost data or answered wrongly.

## What was mended

- **A pause could make a worker's alarm late.** The loop noted when the alarm would ring, and then gave the kernel a span. If it was paused in between, it trusted its note, and its next waits could end late by the pause,
  up to that span. The kernel is now given the time itself. This was found by reading, and has a unit test. It was not seen on a cluster.
- **The fuzz target `stranger` failed on its first whole input.** It wanted `DBSIZE` answered while its clock stood still. The right answer came with the clock's next step, so the target now lets time pass.

## What held

| Trial | Result |
| --- | --- |
| 347,000 pipelined commands on all five ports, behind `AUTH`: split anywhere, inline, empty, of about 24 arguments, and with values around 64 KiB | Every reply equalled Valkey's |
| Commands of 20 and 60 KB, or of 11 arguments, before `AUTH` | Refused, and nothing was stored |
| 568,000 tokens' commands at the cluster ports, against a model, with repeats, broken connections and values of up to 90 KB. Most ran while workers were paused or killed 19 times | No wrong answer, through six rollbacks and 340 `ROLLBACK` replies. In the calm runs, plain reads between them kept their order |
| The generator with two couriers, behind a proxy that flipped a bit, gave a nil, repeated a reply or dropped one | Each failed the run, with `--redis` on Valkey and with `--client cluster`. The latter took 120 s to report the dropped reply |
| The same, with the proxy or the generator stopped for 1 s of 5 | The p99 was 0.93 to 1.01 s for both, so they time from when an operation was due |

The lane's free list, the balancer's rule and the two new `unsafe` blocks were read, and had no trial of their own. Nor had a step of the wall clock, which the alarm does not read.

## Fuzzing

Each target ran for two minutes from an empty corpus, at the lowest priority on a crowded machine, lightly optimised, with overflow checks and without AddressSanitizer. None found a fault in the product.
`stranger` was starved, and its run shows little.

| Target | Inputs | Target | Inputs |
| --- | --- | --- | --- |
| `chains` | 7,930 | `native` | 18,866 |
| `commands` | 830,747 | `scripts` | 70,400 |
| `effects` | 2,936,020 | `short` | 90,380,651 |
| `files` | 328,482 | `stranger` | 697 |
| `formats` | 66,978 | `streams` | 200,187 |
| `gateway` | 18,304 | `token` | 116,933 |
| `handshake` | 437,853 | `users` | 25,438 |
