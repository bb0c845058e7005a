# D815. A distant native client cannot connect to a cluster of many workers

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** from 140 ms away, connecting to 30 workers with TLS failed, and blamed the coordinator. With a longer timeout, a blip on the link later stalled a write for 12.7 s. From 360 ms it failed with any cluster.
- **Cause:** a new feed had 400 ms for about five round trips. That grew only once every worker had been tried, and was forgotten at once. A link's handshake had one second at any distance.
- **Fix:** until a view has come, each worker that is tried gets 400 ms more than the last. Afterwards a new feed gets twice the quickest start so far.
  A handshake gets six of the round trips that the kernel has measured, if that is over a second. Both stop at 3 s. A client on a node, and one that is near, keep their times for a feed.
- **Cost:** a first connection passes more slowly over several silent workers. A client whose first view had to wait for the cluster to start is slower to leave a silent new feed, until one has started quickly.
- **Tests:** the case of D815, at 360 ms, and `a_distant_client_soon_gives_a_new_feed_the_time_that_it_needs_and_remembers_that`.
