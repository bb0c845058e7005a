# D890. One dead shard holds up all of an asyncio or TypeScript service's calls

**Fixed.** An independent tester of the libraries suspected it, and the engineer who took the lead showed it.

- **How it showed:** with `direct=False` and a fifth of the calls for a dead shard, most reads of a sound shard took over a second.
- **Cause:** D723's. Replies keep their order, and each such call blocked a shared connection for 3 s.
- **Fix:** Go's. While some reply is late, the library asks which shards are out of service, and gives their calls connections of their own.
- **Cost:** calls that were sent in the first quarter of a second still wait. A shard that is slow but in service is not known.
- **Test:** the case of D890.
