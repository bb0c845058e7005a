# 1080. What independent testers found in 0.4.0, and in its fixes

## The hunt in 0.4.0

Three testers had the code, the promises and the list of known bugs. They found 14 more.

| Part | Finds |
| --- | --- |
| The core | A800, E801 |
| The libraries | A810, B814, D811, D813, D815, E812 |
| The operator's tools | D820, D821, D823, D825, E822, E824 |

The tester of the core also checked records of clients' requests against the promises, in 23 shapes of cluster and fault. None showed a new loss.
One shape, with flickering links, two hops and a hunted leader, never came to a verdict, probably since the machine was starved. The checker was not run on the fixed code.
[The patch](1080a-promise-check.patch) has the changes to it.

## The hunt in the fixes

Each group of fixes went to a tester who had not written it. About half of these finds were new bugs, which no test of the fix had shown.

| Fixes | The fix caused it | The fix had missed it |
| --- | --- | --- |
| Mirrors, pops and names | E900, D901, D903 | B902, E904 |
| An attempt's last moment, and stock clients | D910, E911, E912 | A913 |
| The archive | D921, A925, B923 | A920, E922, E924, D926, E927 |
| Users, the import and the libraries | A937, C930, C933, D934, B936 | A935, C931, C932, C938 |
| Broken paths, copies and small disks | D940 | E941 |

The new bugs have one thing in common: a fix added a wait or a record, and was tried only where that is small. A large job, a tight disk, a long queue or a distant store broke it.
The fixes of these finds have met no new tester, nor has that of D830, which the simulator found.

## Changed tests

The same testers read the tests that the fixes changed. They called the rest as strict, or had no time for them.

| Test | Their verdict | What followed |
| --- | --- | --- |
| The cases of B601, E602, E609, B630, B632, D706 and D821, deleted for Rust tests | Narrower | Put back |
| The cases of D611, D703, D707, D720, B654, B656, D670, D672, E657 and E679, likewise | Narrower, since no real process runs | Left out, for CI's time |
| The case of D671 | Its replacement hid D926 | See D926 |
| The entry that wakes without its lease, in `two_hops.rs` | No longer showed that its scene was reached | It does again |
| B642's Go test | Lacked the empty error | Added |
| `its_backlog_is_refused_since_it_would_drop_the_rest_of_a_pipeline` | Deleted with no replacement | Its scene was node-redis writing on the session port without a session, which is now refused |
| `another_cluster_and_an_earlier_state_of_this_one_change_nothing` | No longer reaches the refusal after a rewind | Only the writer's own test does |
| `a_shard_that_cannot_move_is_not_loaded_again_and_again` | The same checks, but the spare's disk is slow where it hung | A disk that hangs is now avoided, so that scene cannot be set. No story counts the loads then |
| `replies_marked_by_an_earlier_one_are_caught` | A new scene for the same planted bug | Kept |

An independent reader checked the tests that changed after that.

| Change | Verdict |
| --- | --- |
| Go's test of an abandoned write, and those of `access/ledger.rs` | As strict. None has a caller that cannot be cancelled, or skewed clocks |
| Two of the libraries' scenarios first write to the worker, since a native client's first write there takes two attempts | As strict |
| The reader of changes that goes through a crash waits for the archive's first cut. Without that it got a clear error | As strict |
| The shards that take long to preload are written to for ten seconds, not five, so that each of eight seeds catches the planted bug | As strict |
| The old cluster that is down at a promotion has been written to | It hid a bug, which is now A928 |
| The case of A913 needed its write to be given up, which the fix has made rare. It now also takes one that was confirmed. With five times the chains it fails on the old library on a quiet machine too | Nobody else has read it |
| The rule `Progress` excuses an order of one second that waited for half of it, since that may no longer begin. Only the simulator's workers take so short a one. Four of 3,200 seeds had flagged it | Too loose. It now needs the run to have had a late order, and excuses only what failed at the same moment. Nobody has read that, and why the four waited so long was not traced |

## What the fixes cost

Nothing was timed. A request is six bytes longer, a read on a mirrored shard takes a part, and a durable pop needs a claim. Go's cancellable writes are no longer pipelined ([1032](1032-the-go-library-gives-up-safely.md)).
