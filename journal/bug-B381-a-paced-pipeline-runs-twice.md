# B381. A paced pipeline runs twice

**Fixed,** before any release had it. It came with [pacing](810-a-flooded-gateway.md), and [a reader](891-the-request-path-read-by-someone-else.md) found it.

- **go-redis** must have every reply within five seconds, so the rest of a long pipeline is refused at 4.5. Under pacing each refusal waited for a share, and four clients of six repeated an `INCR`. go-redis is now never paced. So a flood from it still collapses a gateway, as in [D300](bug-D300-a-flood-from-named-libraries.md).
- **A library that gives no name** was no longer read far ahead, so one that times its write would repeat it. All writers are read far ahead again, unless over 128 with long pipelines are slowed. The first fix counted light writers too, which a second reader caught.
  Among more than 128, the room would be under 1 MiB each. But 379a4245 gave it to whoever came first, so the contract's exception is still a little wider than it was.

**Tests.** `B381_go_redis_repeats_a_pipeline_that_waits_for_its_share.py` in `tests/bugs/cases`, and `so_can_any_library_while_the_writers_that_queue_are_few`.
