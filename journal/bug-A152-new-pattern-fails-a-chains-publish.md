# A152. A new pattern makes a checked chain's `PUBLISH` too much work

An independent check found it on 17b4b48b. It is what is left of [D164](bug-D164-one-pattern-stops-every-publish.md), and needs a channel whose name has kilobytes.

- **Promise:** P73. "A chain stands in part only if an operator gives up or restores one of its shards" (contract, Chains). Also P48: nothing that a client sends harms another.
- **How it shows:** a chain that pays, and publishes to a channel of 30 kB, has passed its check. Another client subscribes to two patterns of 3.5 kB, which the workers accept. The payment stands, and the `PUBLISH` gets `ERR too much work`.
- **Cause:** a `PUBLISH` holds nothing (crates/store/src/holds/access.rs:98), but pays for matching whatever patterns there are when it runs. Their bound (crates/store/src/subscriptions/patterns.rs:16) is enough only for short channels.
- **Proposed fix:** have the check refuse a chain whose channel is so long that the heaviest patterns allowed would pass a step's bound on work.
- **Repeated:** in every run. It holds with short patterns.

**Fix.** The step no longer has a limit on work, as in [A146](bug-A146-push-moves-long-members-into-a-chains-trim.md). So that it cannot hang its worker, the check refuses a channel's name of over 1 KiB. At first that was 8 KiB, which was [too long](bug-D194-chains-publishes-hang-their-worker.md).

**Test.** `A152_a_new_pattern_fails_a_chains_publish.py` in `tests/bugs/cases`.

**Cost.** A chain cannot publish to such a channel. The changelog says so.
