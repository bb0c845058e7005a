# 964. An independent reading of the on-call work, the Go library and `CHAIN ONCE`

Three faults were mended here. Each has a test that failed before.

| Fault | How it showed | Fix |
| --- | --- | --- |
| During `tidemark restart`, a node took its first `SIGTERM` for the second | With one copy and a full disk, the restart waited, as it should. One signal then killed the worker that had the only copy of a shard | That signal only cancels the start. Ignoring all signals would leave no way to end such a node |
| The Go and asyncio libraries never left a silent server, if every caller gave up sooner than a `PING` takes (1.25 s) | Calls of 250 ms all failed beside a sound gateway, for 60 s in Go and 25 s in Python. A Go session took 10 s to leave a worker | A caller that gives up has the `PING` sent in the background. Leaving at once would move every caller for one slow command |
| `MONITOR` ignored `-select +select\|N` | A user saw the values that were written to a database which it could not select | A line needs the right to select its database |

A gateway that was paused for longer than a name's `seconds` then sent its first attempts, which ran again, in 16 of 28 trials. With the fix of [940](940-chain-once.md), none of 28 did.

**Left.** Two `tidemark restart`s at once do stop two nodes (3 of 3). With two copies and under load, no order was lost.

**What held.** 433,520 named chains, each sent twice over three ports, went through drains, pauses of a node with followers, a wiped disk, restarts and the memory limit. None ran twice or in part.
A replayed order to restart gets 403. The cases E200 and E201 fail on 35db004a and hold now.
