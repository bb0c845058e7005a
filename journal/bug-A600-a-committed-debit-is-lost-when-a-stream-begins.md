# A600. A stream that begins inside a version loses a committed debit

**Fixed.** An independent tester of sessions found it in 0.4.0, by reading. 0.3.0 has it too.

- **How it showed.** At the defaults, one machine died. A debit that `SESSION WAIT` had called committed was gone, its credit stood, and the session was told nothing.
- **Cause.** `Feeder::review` sealed the shards that needed a stream, the tail was published, and `begin_streams` asked again which needed one. That publication ends the stream of a shard with a piece of over 4 MiB.
  Such a shard had not been sealed, so its new stream numbered the open version's parts from 1 again. The old stream's offer, at part 5, then covered a debit in the new part 2.
- **Fix.** `review` gives the set that it has sealed, and only those begin a stream. The others wait for the next review, which is due at once. `Source::new` takes the shard's versions, and asserts that the open one is empty. [1000](1000-what-a-part-names.md) has the rule.
- **Cost.** None.
- **Tests.** `a_stream_that_begins_inside_a_version_is_caught` in the simulator, and the case `A600_a_committed_debit_is_lost_when_a_stream_begins_inside_a_version.py`.
