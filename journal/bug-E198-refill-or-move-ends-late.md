# E198. A refill or a move can outlast ten seconds after the last fault

The simulator's sweep with every feature found it on 999256ce, in 2 seeds of 36,000. It has not been shown on real processes, and nothing is lost.

**How it shows.** Ten seconds after the last fault the cluster is not `healthy`. On 716e76ce, in seed 8002280 a copy is still being refilled. In seed 8012450, with `--on-crash rollback`, a shard is still about to move.

**Causes.** We decoded the copies' jobs in the traces of both seeds. Both have the slowest disks, which their writes saturate.

1. Only a copy that had been left behind was helped to catch up. In seed 8012450 the move's target opened its stream 24 KB behind, and was 12 KB behind ten seconds later.
   It never held the committed position, so it was never asked to preload. In seed 8002280 two copies that needed refills were each left behind, for want of the same help.
2. A snapshot gathered its keys into chunks, but sent each step of its receipts alone. In seed 8002280 those were about 100 bytes, and each took a sector of the window.
   So a refill sent about 45 a second, and took three to five seconds. With the default sizes that cost only a sector for each 16 KiB of receipts.

**Fix.** A copy also begins to catch up when it opens a stream without all that is committed ([785](785-which-copies-writes-wait-for.md)). Receipts are gathered as keys are, in the same format.
A copy that lags with its stream open still gets no help, which is [E260](bug-E260-stalled-copy-lags-under-saturating-writes.md).

**Tests.** The simulator's stories `a_copy_that_has_been_away_catches_up_while_the_writes_go_on` and `a_refill_sends_its_receipts_in_full_chunks`. Each held in 12 seeds of 12, and failed in all 12 without its fix.
They replace the case that replayed the two seeds, which had come to tell other stories.
