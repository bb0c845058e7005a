# A123. After a cut, the head of an abandoned pipeline overwrites a later confirmed write

An independent check of the clients found it.

- **How it showed:** in a cut, default redis-py gave up a pipeline of 400 kB that began with `SET k dagger`. It sent that elsewhere, and then had `SET k sword` confirmed. After the cut, the key held `dagger` (P16, P36). A short pause did the same.
- **Cause:** after a [gap](352-gaps.md) the gateway looked for a hang-up, but stopped reading at its usual 64 KiB.
- **Fix:** it now reads up to 16 MiB, which is more than default socket buffers hold. Writes wait for as long as a backlog keeps arriving, up to a second.
  If the thread has no room to read so far, the writes of a connection without `SESSION BEGIN` are refused.
- **Not chosen:** refusing every long pipeline after a gap, which would fail bulk loads at each change of leader.
- **Cost:** after a gap, a client that streams has its writes delayed by up to 1 s, where it was 0.1 s.

**Tests.** `a_long_pipeline_that_tcp_delivers_after_a_gap_is_read_to_its_end_before_it_writes` in the gateway, and `A123_an_abandoned_pipeline_overwrites_a_confirmed_write_after_a_cut.py` in `tests/bugs/cases`.
