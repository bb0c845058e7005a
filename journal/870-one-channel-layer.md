# 870. One channel layer

**Problem.** Three formats carried links inside links, and [two hops](871-two-hops.md) needed what none had.

| | Channels close alone | Flow control | Can be forwarded |
| --- | --- | --- | --- |
| Trunks, from an I/O thread to a worker | No | None | No |
| Bundles, between a relay and a coordinator | Yes | None | No |
| Tunnels | One connection for each | None | With the forwarder's trust, so only for peers |

`proto/channels` replaces all three, and its header has the rules. It lives in the state machines, so the simulator now runs it. It had never run trunks.
`tunnels.rs` keeps only the choice of when to use one. No option below was timed against the others.

| Format | |
| --- | --- |
| A marker names the channel of the frames that follow, as trunks had | A forwarder must then read every frame's head, or a client could write a marker and speak on another's channel |
| A postcard message with all channels' frames, as bundles had | It allocates for each delivery |
| **An envelope: a frame with a channel's number and a payload** | Seven bytes, as the marker was. A forwarder copies the payload once, unread |

| Flow control | |
| --- | --- |
| A window for each hop | The forwarder needs a queue and a link for each channel |
| **One window from end to end** | The forwarder has only a table of numbers, and checks that the window is kept |
| Cutting large frames into pieces | It would end the wait behind a 64 MB request. But reassembly would need bounds of its own, beside the hub's. Not built: a window may be passed by one frame |

The window is 4 MiB, and credit comes for each MiB, so small requests cause next to none. What does not fit stays in the link's buffer, where a worker's
existing bound on unsent replies sees it.

**A deadlock, found by reading.** An I/O thread holds a trunk's next batch until earlier ones are answered. If credit is in that batch, the answers wait for it.
So credit and closes clear the count of batches.

**Cost.** A broadcast to a relay's workers takes seven bytes for each, where a bundle took about three. A tunnel is now written in rounds, so under load each hop adds up to one.
What a coordinator broadcasts waits for no credit. The layer is about 930 lines, and what it replaced about 450.

**Tests changed.** All keep their limits.

- The tests of `trunk.rs` and `bundle.rs` became those of `channels/tests.rs`. `closing_one_channel_closes_the_trunk_and_breaks_the_others` guarded the retired rule, and its successor requires the opposite.
- `a_channel_is_given_no_feed_…` now expects the channel to close, and not its trunk.
- The two tests of a tunnel's lease, in `worker/src/tests/leases.rs`, now use channels. The first also covers what waits for a round.
- The leader's test rig has the relays' ends of channels. It must return credit: without that, a witness's window filled, and a test counted 63 cuts where it wants over 70.
- The fuzz target `native` opens its channel in the new format.
