# D815. A distant native client cannot connect to a cluster of many workers

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** from 140 ms away, connecting to 30 workers with TLS failed, and blamed the coordinator. With a longer timeout, a blip on the link later stalled a write for 12.7 s. From 360 ms it failed with any cluster.
- **Cause:** a new feed had 400 ms for about five round trips. That grew only once every worker had been tried, and was forgotten at once. A link's handshake had one second at any distance.
- **Fix:** both follow the round trip that the kernel has measured. A new feed gets eight, and a handshake six, up to 3 s. Within 50 ms of the cluster nothing changes.
- **What lost:** the first design lengthened the time with each worker tried, and remembered the quickest start. But a worker that has no view yet is slow too, so a near client that started with its cluster would have been slower to leave a silent feed.
- **What is left:** the first two tries have 400 ms each, so a round trip of more than that is never measured.
- **Tests:** the case of D815, at 360 ms, and `a_distant_client_gives_a_new_feed_eight_round_trips`.
