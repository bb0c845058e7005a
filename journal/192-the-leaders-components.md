# 192. The leader's components, and one `Timing`

This was entry 111 of e20c5aa, and describes that tree.

**Problem.** `Leader` had grown to 38 fields, with an `impl` in 16 files, and any of them could change any field. Six kinds of deadline were gathered by hand.
`Standby` had 17 fields in a file of 571 lines. Timeouts that must keep an order, such as a leader's writes and a standby's patience, lay in different crates.

| Option | Verdict |
| --- | --- |
| Components that return decisions, and share nothing | Argued only. Placement reads its own earlier decisions within one review, so each would need a private view |
| Components that own their state, and are lent one `Context` | Chosen, as for the worker. `Leader` has eight fields and only routes |

The context holds what nearly everyone reads: the two views, the roster, each owner's last word, the cut finder and the timer table. Its helpers (`is_up`, `is_fit`,
`state`) replaced the longest expressions in placement. The standby became a watch on the store, the nodes' evidence, and a claim.

**How we knew that behaviour stayed the same.** `tidemark sim --seeds 2000` prints about ninety counts of what happened. Before (89abd6d) and after (365d4d5), every one
was equal, in both `--on-crash` modes. One change was made first, by itself. A decision made during a swap used to set the write timer, so if that swap's change then waited
for its witnesses, the leader wrote the store again with nothing in it. Pending decisions now need no timer.

**It did not come out smaller.** The change added 336 lines, most of them the imports and openings of new files. We kept it for the ownership.

**Timeouts.** `Timing` now has every timeout that another process or another timeout depends on, and tests their order at the shortest,
default and longest lease. Those that bound a machine's silence are shares of the lease, and the rest are multiples of a 50 ms tick. No value changed.

We meant to make them all shares of the lease. But a takeover would then take 45 s with a lease of a minute, which is used to ride out long pauses, and nothing would be
gained. Delays that only pace one component stay beside it, since a reader needs them there.
