# 441. Copies that the writes outrun

## The problem

An independent sweep found 26 seeds that did not heal in ten seconds. All had the slowest disks and tiny windows. The simulator excused many more:
it stopped the writes, or made the disks 75 times faster. With those excuses removed, three causes showed.

1. A refill waited behind every other snapshot. [Journal 440](440-a-snapshot-for-each-slow-copy.md) ended that.
2. Commits go at the pace of the two fastest copies. When the load saturates those, an equally fast third can never make up for a refill.
3. A drain waited for a report in which three other copies held *all* that was committed. A sound copy that was always a block short never gave one.

## Options for the second

| Option | Verdict |
| --- | --- |
| Writes wait for any copy that lags | Argued. One slow disk would delay everything |
| They wait for a copy that a drain needs | Argued. An outrun third copy would stay out, and a slow new disk would set the pace |
| **They wait for a copy that has been left behind, if it has half the speed of the fastest** | Chosen |

Speed is the bytes that a copy acknowledges for each second in which it has jobs. Writes to the shard are deferred while such a copy's window is full.
They are not if it has been silent for half a second, or if they are near their deadlines.

For the third, a copy counts for a retirement if it is not late with any block. The retiring copy still keeps its files until three others hold all that
it may have vouched for.

## Results

These are with mirrors, chains, scripts, queues and cluster clients, from seed 610000000, and with no excuse.

| Build | Seeds that failed |
| --- | --- |
| Without the third fix | 1 of 2,000 |
| With all three, and every seed forced to the slowest disks and the smallest log window | 0 of 600. Writes were deferred in 293 |

## Cost

A shard that overloads its disks may lose half of its write rate while a copy catches up. A shard whose copies have never been left behind loses nothing.

That turned out to last as long as the load, and to hold small writes too. [E179](bug-E179-one-slow-disk-holds-up-small-writes.md) narrowed the rule.
