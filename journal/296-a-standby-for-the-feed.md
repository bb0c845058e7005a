# A standby for a client's feed

## The problem

With [mirrors](222-mirrors-under-faults.md), commits go on while a zone is lost. But clients saw a commit p99 of up to 1.5 s. A client hears of the cut from one worker, and gave it up after 400 ms of silence.
The next that it tried could be in the same zone, and took 400 ms more.

## Options

| Option | Verdict |
| --- | --- |
| Prefer another zone after silence | Built, for every cluster. Alone it would leave 400 ms. It was not measured alone |
| Give up the source after 150 ms | Not built. A short stall would trade a good source for one that may be dead |
| Two feeds at all times | Not built. It would halve the worst wait again, and double the feed's packets |
| After 150 ms call a standby too, and keep the first to speak | Chosen. It costs nothing while the source speaks, which it does every 100 ms at least |

A standby is called only if the view has streams. Without mirrors no commit passes a silent worker, so there would be nothing to hear.
It is the nearest earlier node in another zone. So when a leader dies and every feed is silent, clients of different workers call different standbys. Each then takes one more whole view, which was not measured at scale.

## The result

Nine nodes in three zones ran as processes, with a debug build, and 10,000 sessions sent 20,000 operations a second for 4 s. The clients' first three seeds were in the zone that was cut off. Three runs each:

| | Commit p99, ms | Longest, ms |
| --- | --- | --- |
| 6bf4d859 | 1,114, 1,130, 1,147 | 1,211 |
| With both changes | 87, 90, 90 | 158 |

Our first two trials of the old build showed no delay at all. Seeds are shuffled, so we infer that their feeds were in other zones.
