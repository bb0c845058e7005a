# The page on a large cluster, and the tests on a small machine

## The page

We looked at it in headless Chromium with `up --shards 8192`, healthy and with a node paused. For 1,000 nodes in three zones it was given a made-up status, which is now in its tests.

| What was poor | Now |
| --- | --- |
| The summary had five numbers for each shard: 107 kB when versions had two digits, and more as they grow | 256 columns: 21 kB, or 42 kB with 1,000 nodes and versions of eight digits |
| A shard that held the cut back was a stub two pixels wide, and pointing at it named a neighbour | A column shows and names its worst shard, in red up to the top |
| Only 12 problems are shown, in alphabetical order. A lost zone has hundreds, and "2 of 3 copies" comes before the shards that are out | Problems that differ only in their numbers are one line, and the zone is named |
| Each silent machine had a label, so 333 of them would push the other zones out of sight | Squares, a count for each zone, and three labels |
| Versions of seven digits were clipped | Nine fit |

The leader still describes every shard for each refresh. In a development build that took it 3 to 16 ms, and the node that serves the page 26 ms. A summary made by the leader would be cheaper, and would need a new format.

## The tests

The target is ten minutes for `cargo test --workspace` on two cores. We ran each test program under `taskset` at a high priority, on a machine whose load was between 100 and 270, so the times are only a guide.

| Tests | Before: seconds | Processor seconds | After: seconds | Processor seconds |
| --- | --- | --- | --- | --- |
| Real clusters (`crates/cli`) | 525 | 228 | 520 | 272 |
| The simulator | Stopped at 900, with half done | 1,711 | 369 | 718 |
| The models | 284 | 522 | 91 | 177 |
| The rest | 120 | 150 | 99 | 136 |
| In all | Over 1,829 | Over 2,611 | 1,078 | 1,303 |

**The target is missed: it takes 18 minutes.** The processor time alone would fill both cores for 11. Most of the simulator's is now its stories, of which none takes 30 s.

- **Planted bugs.** Each test searched from seed 0, and one took 787 s. A search now starts with the seed that it found last time. After one set of changes to the servers 3 seeds of 82 had gone stale, and after another 22 of 76,
  which cost some 600 s of processor time. [Entry 187](187-planted-bugs-without-luck.md) replaced the rarest with stories.
- **The two main campaigns** ran 334 seeds a core. For these figures they ran 100 seeds in all. A [review](175-tests-that-changed.md) has since restored the rest, and seven of the rare searches.
- **The models** copied a state for each step before finding that it was not enabled. The model of the cut visits exactly the same number of states as before. A depth-first search for counterexamples was slower.
- **Real clusters** mostly wait, for faults of fixed lengths, and only two run at once. More test threads would hide that, but would starve the processes under test, so we left it.

Three tests failed only there. Two had found bugs, and one was wrong.

| Test | Bug |
| --- | --- |
| A restart on a full disk | `up` forgot its number of workers. The default depends on the cores, so the config changed and could not be written |
| Stopping three nodes in turn | The last node went on releasing receipts and expiring keys, which could never commit. It took six seconds to stop, and its next start cost a rollback that lost nothing |
| A message that dies with its worker | The test's own. It killed the worker before an earlier message was sure to have left it, and failed 4 times in 40. It now reads that message first, and passed 96 of 96 |

With three copies of the second test at once on the two cores, at normal priority, it failed 5 times in 24 before the fix and once in 24 after. That failure also lost nothing, and we did not find its cause.
A stopping node stays only 150 ms for its peers, which a starved peer may miss.
