# The page on a large cluster

This was measured on e20c5aa, from which the page came. We looked at it in headless Chromium with `up --shards 8192`, healthy and with a node paused. For 1,000 nodes in three zones it was given a made-up status, which is now in its tests.

| What was poor | Now |
| --- | --- |
| The summary had five numbers for each shard: 107 kB when versions had two digits, and more as they grow | 256 columns: 21 kB, or 42 kB with 1,000 nodes and versions of eight digits |
| A shard that held the cut back was a stub two pixels wide, and pointing at it named a neighbour | A column shows and names its worst shard, in red up to the top |
| Only 12 problems are shown, in alphabetical order. A lost zone has hundreds, and "2 of 3 copies" comes before the shards that are out | Problems that differ only in their numbers are one line, and the zone is named |
| Each silent machine had a label, so 333 of them would push the other zones out of sight | Squares, a count for each zone, and three labels |
| Versions of seven digits were clipped | Nine fit |

The leader still describes every shard for each refresh. In a development build that took it 3 to 16 ms, and the node that serves the page 26 ms. A summary made by the leader would be cheaper, and would need a new format.
