# 884. The Python and TypeScript libraries beside stock ones

Each figure is the client's processor time for one `INCR`, in µs, on a loaded machine, without hiredis. Ours are from `python_rate.py` and `typescript_rate.mjs` in `scripts/performance`, straight to the workers. The others ran the same loops against Valkey.

| | Ours | After this change | redis-py or ioredis |
| --- | --- | --- | --- |
| Python, one call at a time | 138, 133, 125 | 128, 110, 104 | 64, 70 |
| Python, 500 at once | 41, 41, 36 | 34, 31, 34 | 15, 16 |
| asyncio, 500 tasks | 64, 52, 53 | 62, 46, 51 | 144, 154 |
| TypeScript, one call at a time | 167 | | 25 |
| TypeScript, 500 at once | 28 | | 8 to 11 |

Both profiles are flat. In Python a call no longer makes three generators that have nothing to do, and the usual reply is matched by one pattern.
The timed build also polled without `selectors`, and had the first two words of a request packed already. Those were dropped for the code that they took, so a lone call gains less than is shown.

TypeScript's lone call is the worst gap, and was not looked into. In a crowd, ioredis's own `Command` and the garbage collector take a third.
A token costs each call a longer request, a nested reply and its bookkeeping. Closing the gap needs the native protocol, through the C library.

**A lone committed write** took 2.6 to 2.9 ms at the median and 3.8 to 4.6 at p99, in one run of `scripts/performance lone-write 2` at 75ad02d4 on a quiet machine's disk. Nothing was changed to speed it up. Its script had stopped working, since a worker now forwards a command unless asked to redirect, and is mended.
