# 943. A trial of ending go-redis's halts

**Problem.** On the session port, go-redis keeps a [halted](711-a-halt-ends-by-itself.md) connection in its pool, and fails every call that draws it. [950](950-go-library.md) guessed that the spare `HALTED` and invalid RESP would suit it.

**Trial.** v9.2.1, v9.7.3, v9.14.0 and v9.24.1, built from their sources and run by hand with their defaults, and again with RESP2, on real clusters.

| Scene | Before | With `Dismissal::InvalidReply` |
| --- | --- | --- |
| A stall halts a pipeline of a debit and two credits | The three older ones failed each later call. v9.24.1's single calls went on, and its pipelines were not tried | All 8 went on at the next pipeline |
| `OOM` for a lone write, a transaction, or a watched one | Not tried | All 24 went on at the next call |
| `OOM` in a pipeline whose last 1, 2 or 200,000 commands come after the halt | Not tried | In all 24 the debit ran once, nothing behind the failure ran, and the next call worked |

**It works, and [was set later](bug-D724-goredis-jedis-and-lettuce-stay-halted-on-the-session.md).** It is one line in the table of libraries. Three of the gateway's tests of go-redis, in `repeat.rs` and `silence.rs`, must then expect the two extra lines, and time ran out for that. CI cannot install v9.

**Cost.** If invalid RESP ends a pipeline, v9.14 and later give that error for its answered commands too. The error says that the pipeline's start may have run.

## A refusal in our own Go library

`ChainOnce` took any error that named a step for the chain's outcome. So a step that is never allowed, or whose argument is wrong whatever the data, gave a `CommandError`, though no key was written.
It now gives a `RefusedError`. The test had allowed either, and now fails without the fix.
