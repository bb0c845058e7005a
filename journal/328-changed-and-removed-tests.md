# 328. Changed and removed tests

## Changed since 6bf4d859

Each was judged, by reading, by someone who had not written it.

| Commit | What changed | Verdict |
| --- | --- | --- |
| 7dbb772f | Waivers for four seeds, and one pair of faults that is no longer drawn | Looser, but each is narrow and has its cause |
| 1ceee814, 0ba65218 | A lost read may have seen a write that ends in `OOM` | Looser, and P28 is weaker. It also passed a write that ran late, which 189d8a42 mended |
| 7c62a1fd | A throttled refill gets 5 s more | Looser, and accepted |
| 5ad22bc1 | A repair story heals with writes paused | Accepted, since it is repeated under load with ordinary limits |
| f428fc1a | A pipeline that trickles for 0.5 s ends | No test is looser, but P85 is narrower |
| 7f725654 | Two outside rules, one with a longer wait | They allow only what the manual says |
| 8bc221aa | Scores are compared as numbers | As strict on data |
| fa5cb0fe, 49a4f1d5, 189d8a42 | Cluster clients and the checker | Stricter |
| f369fdf8, 67baad44, 5d5ca113, db549e2b, ca4df881 | Tests that followed a fix, a new option or a race | Accepted |

Two runs of `.ci/chaos` each gave 10 s to a new one that loses a zone, so they see fewer faults. Most outside runs turn mirrors off, and so cover the default less.

## Tests of 496776a whose names are gone

We compared names, and not bodies. Most have a near twin in the new vocabulary, or are named in the journal, as those of the old token clock are in [204](204-tokens-age-by-uptime.md).
The other 19 went with a deliberate change:

| Commit | Tests | Change |
| --- | --- | --- |
| 17560486 | 9 | One polling policy and one pinner |
| fc4d2f61, b4fbc442 | 5 | [Named disks](201-naming-each-disk.md), and waiting where the cluster guessed |
| 5eda6edf | 3 | The session port is safe until `SESSION BEGIN` |
| 9204fd99, 6659a9b6 | 2 | Short scores, and no deprecated names |

Two of the pinner's guarded behaviour that remains, and we found no twin by name: pinners that cannot see each other choose different cores, and heartbeats are never confined with the disks' threads.
