# 271. Changes to tests, checked by someone else

A fault test may be replaced only by one as strict. Each verdict here is from reading the change, by someone who did not write it. A test was run for it only where that is said.

| Commit | Test | Verdict |
| --- | --- | --- |
| 004ffd34 | socket.io waits for both subscribers | As strict. The assertions, load and faults are the same, the count is still asked once, and the new wait also fails if the second direction stays dead |
| f6db5b8e | E75's burst, once expected to fail | As strict: the same burst, disk and three seconds. But it called `admit` and `reprieve` itself, so as checked it passed even if `defers` ignored the request's bit |
| 2ddd8877 | The backup of a 63 MiB key allows 30 s for a command | The checks of the data and the crash are the same. It is looser in one respect: it no longer shows that such a command, or the first read after the crash, fits 3 s. No promise covers that |
| 41ca0c5a | Python's tests that pause gateways pass `direct=False` | As strict. That keeps them on the path that they pause, and the new path has scenarios of its own |
| 5e4c6eca | The checker lets a connection to a cluster port close in any fault | The rule for the other ports is the same. As checked, the exemption was wider than needed, since a frozen disk also excused it, and no doctored record used it |
| d8a614a0 | Three stories of a slow machine allow no rollback, or one | As strict. The upper bound is the same, each asserts that the machine owns nothing, and the path with a rollback has a new story |
| 85a223be | D78's test becomes an ordinary one, and its rig asks the witnesses as it swaps | As strict. The limits are the same |
| fbe2d606 | E54's two tests become ordinary ones, and four stories of a stop forbid doing without the store | As strict. The four were also run with that allowed, as before, and passed. So the change hides no failure |
| 592f4858 | The outside check's pipeline follows each redirected command to its end | **Looser.** The rule for P85 is the same, and a run with 20 drains was added. But the client that showed the reordering is gone, and the promise was narrowed to fit. The system was not changed. A client that resends in rounds can still reorder one slot's commands, and no test shows it. The contract and P85 now say so |
| d02c3681 | A request with a 600 ms timeout now says that its deadline is near | A change of behaviour, and the test is as exact as before. It had guarded against a flood of short timeouts passing the window. A new test bounds that flood in bytes. E75's burst is unchanged |
| After d02c3681 | E75's burst goes through `defers` | Stricter, with the same burst, disk and three seconds. It was run. The writer of this row made the change |
| 5e4c6eca, again | The exemption for a connection to a cluster port | Left as it is. A worker may be replaced in any fault that holds it up, and the history does not record that, so no narrower rule was shown to be sound. A doctored record now uses the exemption |
| eb0772d7 | A test of the gateway replaces the planted bug "judge a lane by whole versions" | As strict for that bug, and it needs no luck. A whole version is never reached by a cut that holds only part 1, so the bug would send `INCR` again, and the test demands exactly `GET` and `DECR`, on both ports. The test was run and passes. That it fails with the bug is argued, since the plant is gone. The simulator's story still runs, but nothing now shows that its checker would see this bug |
| 0d1228d5 | The fault runner's ioredis, and `cluster_counts.mjs`, catch a failed `ASKING` | **Looser.** Faults, seeds and checker are the same, and only that one rejection is caught. But a fault test failed, and its client was changed while the system was not. These tests no longer show that an unchanged ioredis `Cluster` survives, and [it does not](bug-E101-ioredis-and-ask.md). The documents say so and give the same lines. `test_asking.py` pins the crash and the cure, against a stand-in server. It is not among the known issues |
| ed1912b0 | A blocked client leaves only once its gateway has stopped, and shuts its socket down | As strict. The signals, assertions and deadlines are the same, and the scene that the test names is now certain. But [the one failure](215-a-test-that-raced.md) did not recur, so that the test caused it is inferred |

## Three other test changes, read by someone who did not make them

E94's test now demands the refusal, and D96's scene moved into a helper with one more wait. E75's burst goes through `defers()`. Each is at least as strict as before.
