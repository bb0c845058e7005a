# D723. One dead shard holds up all of a Go service's calls

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** with 5% of calls for a dead shard, 84% of those for a sound one missed a deadline of 1 s.
- **Cause:** replies keep their order, and each such call blocked one of 16 shared connections for 3 s.
- **Fix:** while some reply is late, the library asks which shards are out of service, and gives their calls connections of their own ([1032](1032-the-go-library-gives-up-safely.md)).
- **Cost:** calls that were sent in the first quarter of a second still wait. A shard that is slow but in service is not known.
- **Tests:** the case of D723, and `TestCallsForAShardThatIsDownAreKnown`.
