# B140. On the fast port, the start of a long pipeline runs several times

**A limit,** as [721](721-three-wrong-answers-that-are-limits.md#b140) argues. It is what the fix of [B88](bug-B88-long-pipeline-runs-many-times.md) left.

- **Promise:** P98, that redis-py is not made to send a pipeline again.
- **How it shows:** no fault. Default `redis.asyncio` sends an `INCR` and 20,000 scripts, each with an argument of 16 kB and a loop of 30,000 turns. Its write times out after 5 s, and it sends everything again.
  On real processes the `INCR` had run three times after 14 s, and so it had with three other sizes. On the durable port it ran once in both runs, and the client got an error.
- **Cause:** only the session and durable ports read on and refuse the excess. The fast port slows the client.
- **Proposed fix:** refuse it there too. The blocking redis-py gives the same name, so it would have no port left for such a load (P203). It was not built.

**The attempt.** The refusal takes one line, in `review_intake`. But it would fail bulk loads that work today, on the port to which the changelog sends them. So we looked for a way to refuse only a client that would send again, and found none:

| Way | Why not |
| --- | --- |
| Tell `redis.asyncio` from the blocking client by its greeting | In the source of redis-py 8.2.1, both give the same name and version, and both send those without waiting for a reply |
| Refuse only go-redis, whose name is its own | It leaves this case, and fails a loader that has raised its timeout. No client tells its timeout |
| Read on, and refuse nothing | Memory would have no bound. Keeping the excess on disk is a new design, since a gateway has none |
| Start nothing until the pipeline's end has been read | Its start has run before it is known to be long |
| Recognise the repeat by its bytes | Two equal pipelines have the same bytes, and the repeat may reach another gateway |

**Tests.** `B88_a_long_pipeline_runs_many_times_with_no_fault.py` shows it with `--limit`, and on Valkey with `--control` too.
`the_fast_port_only_slows_a_library_that_may_have_no_timeout` guards the load that a refusal would fail.
