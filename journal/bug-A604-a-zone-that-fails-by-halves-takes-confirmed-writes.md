# A604. A half-failed zone confirms writes alone, and they go with it

**Fixed.** An independent tester of the leader found it in 0.4.0.

**How it showed.** In zones of 2, 2 and 1 machines, a zone of two could no longer call the others' workers. Some shards went on committing on those two alone, and their confirmed writes went with the zone.

**Cause.** Only a third of the machines could be kept out, so one kept its shards. Its broken paths condemned each sound copy in turn, and a condemned copy counted as a lost zone.

**Fix.** A shard goes on in one zone only once every machine of the others is lost, by its own word or by a silence that the standbys share. Otherwise its last copy in a second zone is never retired. The third no longer limits who is left out for broken paths. See [1010](1010-a-broken-path-blames-neither-end.md).

**Cost.** If one zone is lost and the other two zones' workers are cut apart, writes stop. So they do while the only other zone's disk is merely slow.

**Test.** Its case in `tests/bugs/cases`, the story `copies_that_cannot_be_reached_are_no_reason_to_commit_in_one_zone`, and `tidemark sim --half-broken`.
