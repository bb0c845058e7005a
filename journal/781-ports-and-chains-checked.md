# 781. The session port, waits and chains, checked with real libraries

A reader who wrote none of [700](700-a-chain-is-one-command.md), [710](710-refusing-libraries-that-resend.md), [711](711-a-halt-ends-by-itself.md), [720](720-a-wait-never-speaks-for-memory.md) or [760](760-simple-steps.md) tried to break them on real processes.
The libraries were redis-py 8.2 and 7.4 and valkey-py 6.2 (blocking and asyncio, with and without their C parsers), GLIDE 2.7, ioredis 5.6, 5.8 and 6.2, iovalkey, and node-redis 4 and 6.

## What broke

| Bug | What | State |
| --- | --- | --- |
| [B200](bug-B200-spare-halted-hides-indoubt.md) | redis-py calls a watched transaction that ran "not executed" | Fixed |
| [C36](bug-C36-queued-chain-passes-the-rule.md) | `MULTI CHAIN` passes the rule `-chain` | Fixed |
| [D255](bug-D255-subscriber-takes-a-dismissed-connection.md) | A subscriber that takes a connection whose halt has ended fails for ever | Open |
| [D256](bug-D256-node-redis-with-long-commands-stays-halted.md), [D257](bug-D257-node-redis-stays-halted-after-a-failed-watch.md) | node-redis stays halted, with long commands or after a failed `WATCH` | Open |

B200 and D255 have one cause: the spare replies go to whatever reads that connection next, and that is not always a new call of the program's.
For the same reason a `SESSION RETRY` can get the spare `HALTED` on a client with a single connection. That attempt did not run, and the contract now says to send it again.

With `disableClientInfo`, ioredis escaped `NOSESSION` in two ways: 6.2 with `readOnly`, and 5.8 with a command in its `connect` hook. Neither opens with a bare `INFO`, so they joined that limit.

## What held

| Tried | Result |
| --- | --- |
| Four libraries of ioredis's kind, each with 11 settings | Only those two and the stated `enableReadyCheck: false` could write |
| About 35 commands and transactions of ioredis's, with `RESET` and a later name | No write ran |
| A halt by `OOM` under each Python client and parser, with pools, single connections and health checks | Plain calls went on, after at most two errors |
| A clean stop while redis-py still wrote 12 or 24 MB to a connection whose halt had ended | Its debit ran once |
| node-redis calls a credit just before the gateway disconnects it, and its event loop is late | The credit failed, in both tries |
| `CHAIN` between a write and reads of its keys, on a gateway's five ports and a worker's two | They kept their order. It was not redirected, even after `TIDEMARK REDIRECT` |
| `CHAIN` from the cluster client of each library, and 16 other odd or malformed ones | Each sound one ran once, and the rest got an error |
| `CHAIN` from redis-py on four ports, with the coordinator paused for 8 s | Each got an error, and ran once |
| `CHAIN` from eight Python clients, while one and then two of four machines were lost | None of 14,818 confirmed chains was lost, none ran twice or after a refusal, and the gold added up |
| `MULTI CHAIN` and a token's `EXEC` without `SESSION BEGIN` | Refused, and no step on that connection ran |
| 14 users' rules on keys, channels, commands and categories, against each form of chain | As before the change, but for C36 |
| 19,150 random chains of simple steps on three keys, among 32,672 rival writes of any kind and killed workers | 4,894 ran whole, the rest were refused, and the gold added up |
| Waits with no token on those seven ports, in a script, after a token's chain and after `RESET` | As the contract says |

A `CHAIN` after `WATCH` runs unguarded, like any single command, where `MULTI CHAIN` is refused.
Not tried: Lettuce, go-redis, Jedis and TLS.

## Tests that changed

- `test_a_credit_that_is_sent_again_alone_does_not_run`, in `clients/stock`, failed 8 of 12 runs on a loaded machine. Its proxy could cut while ioredis was still writing, so the debit's reply was never read, and the debit was sent again too.
  The cut now waits for the credit to reach the proxy. The assertions are the same.
- A122's case gained `--valkey`, and its `--limit` another seller. Its default scene is the same.

## The limits

The verdicts are in [A175](bug-A175-node-redis-sends-the-rest-after-a-break.md), [A122](bug-A122-glide-scatters-a-chain.md) and, for B122, B140 and B149, [721](721-three-wrong-answers-that-are-limits.md#a-second-readers-verdict). All five stand.
A175 is wider than was written, and B122's proof needs more than its case stages.
