# Links over TCP

**Problem.** The state machines see ordered streams that may break. Real sockets must give them that at a cost that
vanishes at 12M operations a second, and must break *promptly*, since nothing is re-sent until a link is known to be dead.

**The loop** (argued, then its total measured). A turn is one wait, one read for each link with news, and one write for each
link with output. A short read means the socket is drained, so there is no second read to hear `EAGAIN`. The exception is a
hang-up that came with the data: no further edge will come, so such a socket is read to its end. All links are read into one
512 KiB buffer and handed on as slices of it. Only a frame's unfinished tail is copied. The price is that a slice kept for
long pins the whole buffer, so whoever keeps one must copy it.

`cargo run --release -p tidemark-client --example round_trip`, 32-core Xeon VM, one client thread and 16 workers that only
answer. Processor time for an operation, three runs, with the machine heavily loaded by builds:

| in flight | client alone | with sockets |
| --- | --- | --- |
| 256 | 113–157 ns | 298–450 ns |
| 1,024 | 108–146 ns | 241–399 ns |
| 4,096 | 135–144 ns | 230–255 ns |

These are the quickest stretches, when batches were fullest. Averaged over whole runs, 256 in flight cost 860–1,700 ns.
So the sockets' cost is set by how many operations share a call, and a driver should gather before it turns.

**Waiting.** mio rounds a timeout up to a millisecond, which is the whole reply budget. A timerfd would cost a second call
each turn. We keep mio's registry and wait on its epoll set with `epoll_pwait2`, falling back to whole milliseconds where
that is missing. This and `TCP_USER_TIMEOUT` make the servers and the native client Linux-only. io_uring was
[tried later](48-io-uring-against-epoll.md).

**Dying promptly** (argued). Unacknowledged bytes kill a link after 2 s, keepalives probe an idle one each second, and a link
has 1 s to come up. A peer that is paused with a full socket is cut too, which costs a resend and nothing else.

**Backpressure.** An accepted link with 8 MiB unsent is not read. A dialled link always is, so two ends cannot deadlock.

**A trap.** Events come in batches, and `Links` reuses an index at once. Handling the first of two closes could open a link
with the second's index, and a table by index would then lose the new link to the old one's event. The hub now frees an index
only at the turn after its `Closed`.

**The handshake** proves a secret both ways by keyed hashes of two nonces, in steps of fixed size, so a stranger can make a
listener hold little more than a 44-byte greeting. Two things were decided along the way.

- With a password and no peer secret, "an unset secret is open" would let anyone skip the password by claiming to be a
  peer. So the password stands in for an unset peer secret.
- Without TLS the proofs can be recorded and guessed at offline, and a relay can take over a link once it is up. Secrets
  keep out strangers. A hostile network needs TLS.

**TLS** is rustls under the same stream type, which the gateway also uses. Checking certificates against addresses would need
new ones whenever a machine moves. Checking only the chain is unsafe with a shared CA. So a certificate must carry the name
`tidemark`. Its cost has not been measured.
