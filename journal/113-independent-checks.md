# Independent checks

**Method.** Independent checks started from the code, the promises and the known bugs, and tried to make real processes lose confirmed data or answer wrongly.
A find had to repeat, and to pass with its trigger left out. Five took a part each: every promise, the core, the gateway and clients, the native clients, and the operator's tools. Then a new check attacked each fix.

**What they found.** Random faults under load found no lost commit and no wrong answer, in some 9,000 faults. Every find came from reading the code and then staging what it suggested.

| Part | Bugs |
| --- | --- |
| The operator's tools | A30, A31, E44, E45 |
| The core | A second way into A28 |
| The gateway and clients | A32, B27, B28, D40, E46 |
| The native clients | A33, A34, B29, B31, E50 |
| Holes that a fix had left, or older bugs beside it | A35, A36, A37, A39, B30, B32, B33, B35, B36, D41, D46, E47, E48, E49, E52, E53, E54 |
| Bugs that a fix had caused | A38, B34, D42, D43, D44, E51. The simulator found D45 |

Three fixes were undone, since they caused worse bugs: the refusal of long writes for E14b, the note outside the directory for A28, and the comparison with the wall clock for B30.

**What follows.** Most of the lost data needed a start from a snapshot of every disk, or an upgrade that was backed out. The independent checks of fixes kept finding more, so the newest fixes deserve the least trust.
Each bug's entry says who found it, and what was run against its fix.

## A second set of checks

Four more took acc411f: every promise, the core, the clients, and the operator's tools. In over 4,000 random faults they again saw no lost commit. A new check then attacked each group of fixes.

| Part | Bugs |
| --- | --- |
| The operator's tools | A42, A43, A44, D51, D52, D53, E56 |
| The gateway and clients | B42, B43 |
| The core | D50, D58 |
| Every promise | D55, E55, E58 |
| Holes that a fix had left, or older bugs beside it | A45, A47, B46, B47, B50 |
| Bugs that a fix had caused | A46, A49, A50, B49, D60, D61, D63 to D67, E62. The simulator found D62 |

Three more fixes were undone: the bound on eras, which refused live tokens; the tails that were saved at a stop for E54, with which a snapshot misled a token; and the fix for A47, whose refusals had remedies that lost data.
About one fix in three caused a bug of its own, and the fixes' own tests caught none of those.

## A third set

Three more took 539d363, and new checks again attacked the fixes. In 1,176 random faults they saw no lost commit.

| Part | Bugs |
| --- | --- |
| The core, and every promise | B55, D69 |
| The gateway and clients | B52, B53, B54 |
| The operator's tools | D70 to D73 |
| A reading of the documents | E67 |
| Holes that a fix had left, or bugs that it had caused | A51 to A57, B56, B57 |

One more fix was undone. The temporary file for B45's long pipelines had caused three bugs of its own.

## The last set

Three more took e807cd4, and a fourth checked P70 and P72. **Each of them found a bug,** so the search has not run dry, and more should be expected.

| Part | Bugs |
| --- | --- |
| The operator's tools | A58 |
| The core, and every promise | A59, A60 |
| The gateway and clients | B58, E69 |
| A hole that a fix had left | B59 |
| Bugs that a fix had caused | D74, E70 |

These leads were not followed to the end:

- `rewind` with a clone's config that names the original's etcd may not see the original's nodes, and could then end all of its tokens. That is by reading.
- One raw pipeline that named go-redis on the session port, with writes, `SESSION RESET` and reads with tokens, took 5.3 s, which is long enough for that library to repeat it. It was not shown with the library.
- `LPOS` with the least `RANK`, `EXPIRETIME` near the greatest time, and error texts with a zero byte differed from Redis 7.0. So did one `MGET` and one `HMGET` in 1.1 million commands, probably through short deadlines.
