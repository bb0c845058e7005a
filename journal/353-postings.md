# Postings, and a watch that is left behind

**The problem.** GLIDE routes `WATCH` and `MULTI` each by the slots that it knows at the time. If it lists them in between, after a move, its transaction reaches the new
owner with no watch, and sells the last item twice (B116). Valkey's cluster does the same. Forwarding made it likelier, since a client now keeps an old list for longer.

| Option | Why not |
| --- | --- |
| Do not move a shard while it has a watch | A busy shard always has one. And a client with an old list watches at the former owner *after* the move |
| Keep the slot listed at the former owner | That breaks the clients that already watch at the new one |
| Let the new owner refuse | Chosen |

The former owner *posts* each such stray watch at the new one, with its slot, its client's host, and a digest of its library, user and name. Nothing more ties two connections to
one client. An unwatched transaction that matches waits for up to a second. If the watch ends, the transaction was another client's, and runs. Otherwise it gets `EXECABORT`,
which uses the posting up. Nil would suit the watcher, but another client might overlook it.

A posting outlives its connection for ten minutes, since a client may close that as it lists the slots.

`CLIENT LIST` uses postings too (B97). Subscriptions could have carried both, but a gateway with one has links to every worker, and hears of every commit.

**Costs.** Another client with the same host, library, user and name may have one transaction refused. Libraries that keep to one connection are exempt.
For the others, unwatched transactions wait about 0.1 s after their shard arrives.

**What it does not cover.** A client that does not name its library with `CLIENT SETINFO`, and one that reconnects unseen between `WATCH` and `EXEC` because its worker has died.
[500](500-watches-outlive-their-worker.md) has since covered the second, and removed the wait of 0.1 s.
