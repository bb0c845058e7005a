# 74. Requests are stamped by the cut, not by a clock

**Problem.** A shard keeps the newest stamp that it has dropped, its *horizon*, and refuses unknown requests that are no newer. That makes expiry
safe. But stamps were wall-clock seconds. After eleven minutes with a clock a year ahead, the horizon was a year ahead and in the log, and every write
was refused for a year. The two guards against this had costs of their own. A receipt expired only when a newer write had come, so never on an idle
shard; and only after ten steady minutes, so never on one that restarted more often.

**Options.** Only the last was built.

1. *Lower the horizon when the clock goes back.* A late attempt from the bad period would then run twice.
2. *Keep ranges of dropped stamps instead of the highest.* It cures a clock that was briefly a year ahead. A clock that was two days ahead for a week leaves
   a range that covers the present, and even the first case blocks writes when real time reaches its range.
3. *A cluster time that the coordinator keeps and never lets go back.* It works, with a new field in every cut and in the store.
4. *Use the cut as that time.* It is already in every view, never goes back, and moves whenever anything is logged.

**Choice.** A stamp is shard 0's committed version when the token or request was made. Only stamps below the current one expire, so a
new request is always above the horizon. To give a stamp an age, a shard that has receipts notes the current stamp 16 times in each retention, against a count of
the time for which it has served. The count comes from the monotonic clock, and is logged. Safety still rests on the horizon alone.

- Stamps start at 2^32. Those in the first release's logs and tokens are below that, so they load unchanged and are simply the oldest. A horizon that
  is already a year ahead then refuses only old tokens, and upgrading cures it.
- A native client that has slept stamps its request by an old view. A first attempt that is refused has not run, so it is sent again with a newer stamp.
- The margin beyond the session TTL was ten minutes. It is now the TTL again, between ten seconds and ten minutes, since a shard no longer compares clocks with a gateway.

With every process a year ahead for 630 s and then put right, 4 of 4 writes ran, over two restarts. The simulator does the same to one machine and to all.

**Everything else that remembers a wall-clock time.**

| What | With a clock that is or was ahead | Now |
| --- | --- | --- |
| The cut that ended a world-line | Forgotten too soon, or kept too long along with all later ones | A leader waits on its monotonic clock. The wall clock counts only beyond 256 cuts |
| When a token was made | A gateway that is ahead calls others' tokens expired while it lasts. Its own outlive their TTL | Unchanged. They still cannot run a write twice, since the horizon refuses them |
| A key's deadline | Keys go early, and deadlines set meanwhile stay late | Unchanged, as in Redis. A deadline is the application's data |
| When a backup was taken | It is shown wrong | Unchanged |

**What it costs.** A request is four bytes longer, and a token seven characters. Time during which a shard is not loaded does not count, nor time while shard 0
cannot commit, so receipts stay longer then. An idle shard that has receipts logs a few bytes each minute, or more often with a TTL under eight minutes.
