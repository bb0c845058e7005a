# Planted bugs without luck

**Problem.** `.ci/run` failed because 10,000 random runs no longer caught the planted bug "save no reads". Each such test ran seeds until one failed, and
any change to the servers changes what every seed does. So a bug that shows in one seed of *n* is missed after a share e^(-10,000/*n*) of all changes.

**Is the mechanism needed?** Yes. A session writes on shard A, reads on B, and writes on C. The write on C depends on A only through the read. If B's
worker dies and its tail lacks the read, C commits without A, and the loss of A's machine leaves a gap in the session. A random run needs B's version to
hold only reads, and nothing else to link C to A, between two faults in the right order. We did not look for the commit that lost the lucky seed.

**How rare is each?** At d99e9fa, with `tidemark sim --plant BUG --seeds 600 --max-failures 3` in the mode of each bug's test:

| Bugs | Seeds for each failure |
| --- | --- |
| 56 | 30 or fewer |
| 12 | 31 to 100 |
| 8 | 101 to 200 |
| answer without a lease | One failure in 600 |
| tell before the fence; expire a key without logging it; believe OOM of a doubtful request; dropped receipts leave no floor; the stored reply keeps its old version | None in 600 |
| a pay-back has no dependency | None in 3,000 |
| save no reads | None in 600, nor in 10,000 at bc4dcfa |

| Option | Result |
| --- | --- |
| More seeds | Not tried. The search for this one bug already took twelve minutes |
| Random players, with faults at chosen times | Enough for the two bugs of fencing, but only once a stalled disk gives most sessions something to lose. Without that, 5 runs of 120 missed |
| **Sessions that send chosen operations at chosen times** | Each of the other six showed on all of 60 seeds or more |

**Choice.** The last eight each have a story in `sim/tests/rare_bugs.rs`, in place of the search. It must keep every promise as it is and break one with
the bug, on each of 20 seeds. The other 76 are still searched for. The cost is that no test now says whether random runs would find a new bug like those eight.
For that reason a [review](175-tests-that-changed.md) restored seven of the searches, beside their stories.

**Wrong guesses.** The first stories missed on some seeds. One drew a last write that changed nothing, such as `GETDEL` of a missing key. Another drew
bounds so small that the log was compacted, which hid the expiry that it lacked. They now draw pushes, and use the default bounds.

## The store's properties, with more cases

`one_seed_gives_one_history` had failed once at 9d4388a. Its seed failed in 50 runs of 100 there, and in none of 100 with only 2d09979 added.

With `PROPTEST_CASES=12000`, thirty times the usual number, `damaged_redo_causes_no_panic_then_or_later` failed at case 1,857. Damaged redo can leave a list with no
elements, and `BLPOP` took its first. The log's checksums keep such redo from a real store. A new test runs every command on an empty collection of each kind.
