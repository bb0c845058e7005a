# 313. Winning back what routing cost a busy program

[236](236-libraries-that-route.md) made a saturated asyncio program 14% slower, and a TypeScript one 30%. Profiles showed that the route itself is cheap, and small writes are not: about seven requests shared one in asyncio.
Both libraries also made that worse. Once a busy process had opened spare connections to a worker, it spread its requests over them for ever.

The figures are microseconds of the client's processor time for a call, with 500 sessions and 16 workers. Separate runs on the shared machine differed by more than the gains, so the versions took turns in slices of 0.1 s.
Each cell has the medians of two or three such runs. Compare only figures in the same position.

| Each step on top of the last | By a gateway | Straight to the workers |
| --- | --- | --- |
| asyncio, before | 58, 60 | 64, 68 |
| Quick requests keep to the first connection while it moves | 57, 54 | 58, 60 |
| Text is encoded directly, and a command's key position is cached | 52, 54 | **55, 57** |
| TypeScript, before | 22, 17, 28 | 33, 22, 40 |
| The first connection, a slot without a `Buffer`, and fewer copies of the arguments | 21, 14, 26 | 26, 21, 32 |
| A queue in place of a `Set`, and no `await` once a connection is set up | 19, 13, 25 | **23, 15, 28** |

So a routed call now costs what one by a gateway did. A gateway is still 6 to 15% cheaper for the client, since it gained too.
Skipping the count of a small request's bytes gained nothing that could be told from noise, and was dropped.
