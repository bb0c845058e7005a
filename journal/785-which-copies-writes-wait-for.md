# 785. Which copies the writes wait for

## The problem

A shard moves only to a copy that holds what is committed. Under writes that saturate the disks, a copy that is as fast as the others hardly gains on them.
[441](441-copies-that-are-outrun.md) made large writes wait for a copy that has been left behind. But one that lags within the retained blocks never is, so its move waited: [E198](bug-E198-refill-or-move-ends-late.md).

## Options

In the story a worker is away for twelve seconds, while writes saturate three disks that are alike.

| Option | Its copy holds what is committed |
| --- | --- |
| As before | Not within eleven seconds, in 12 seeds of 12 |
| **Also help a copy that opens a stream without all that is committed** | After 7.8 to 8.9 s, in 12 of 12 |
| Help any copy that has not been sent all that is committed | Argued. It is one rule, and should fix [E260](bug-E260-stalled-copy-lags-under-saturating-writes.md) too. But writes could then wait with no fault at all, so it needs measuring on real disks first |
| Hand the shard over to a copy that lags | Argued. The shard would refuse requests until that had caught up, and the move is called off after two seconds |

## Wrong guesses

- We suspected the preload, since nothing was said to be wrong with the target. The trace showed that it had never been asked for one.
- The first story had the worker away for three seconds. Its copy then caught up by itself, since that load only just saturates the disks.

## Cost

After a restart, a broken link or the start of a move, writes of 1 KiB or more may wait for that copy, and more blocks are kept for it.
The other conditions are unchanged: its window is full, it has three quarters of the others' speed, and their disks idle for at most ten seconds in all. We did not measure this on real disks.

## Tests that changed

The cases of E198 and E199 are deleted. They replayed seeds whose scenes had changed, and so passed with or without a fix. Three stories replace them.
