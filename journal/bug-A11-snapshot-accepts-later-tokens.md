# A11. A cluster restored from a disk snapshot tells tokens that writes which it lacks are committed

**How it showed.** A session committed a debit after a snapshot had been taken. The cluster was started from the snapshot, called the
debit committed, and committed its credit. Also, `rewind` refused to run on a copy of `up`'s directory while the original ran.

**Cause.** Nothing on a snapshot shows that the original went on, so the copy kept the key for tokens, and used the same versions again.
`rewind` looked for running nodes at the ports in the config, which were the original's.

**Fix.** Every claim of the store begins an era with a random id, and the record keeps where the last 1,024 ended (`wire/eras.rs`). A token
names its era, and the furthest progress that any of its holders has seen. It is refused unless the view includes that point. A view that lacks
it is confirmed first, since it may only be behind a failover. A client or gateway that outlives the restore refuses the copy's view in the same way.
`rewind` reads the directory's own list of processes, unless the store is in etcd and so is the original's.

**What would not do.** An id for each cold start only: a coordinator cannot tell one from a restart beside a paused worker. The stamp as the measure of
progress: it is one shard's version, and another shard can commit without it. Progress is the world-line plus the sum of the cut. The first gateway waited for its confirmation
under a deadline that moved with each try, which the simulator found as a stuck connection (seed 6713). The deadline is now fixed when it asks.

**Tests.** `an_old_copy_in_the_originals_place_takes_only_the_tokens_that_it_has_the_past_of` and `a_copy_is_rewound_while_its_original_runs` (`wrong_disks.rs`);
`a_token_from_an_unknown_era_is_refused_only_by_a_confirmed_view` and `a_gateway_that_lags_does_not_make_a_token_forget_how_far_it_has_seen` (the gateway's);
`the_view_of_a_cluster_that_has_gone_back_to_a_snapshot_is_never_taken` and `a_token_from_an_unknown_era_is_resumed_only_if_a_confirmed_view_has_that_era` (the client's).

**Cost.** Tokens have format 3, and are 7 to 14 characters longer. Formats 1 and 2 are still read, and count as the start of the first era. The store has an optional entry, `eras`,
of about 10 bytes an era. A token that was idle through 1,024 changes of leader was refused, which is [B25](bug-B25-many-leaders-kill-a-token.md).

**An independent attempt to break it.** A review of lagging gateways, claims that fail and copies of a stopped cluster found nothing. The round-trip test of tokens did not compare the point, and now does.

**Another, from the witnesses' side.** By reading, every claim begins an era, also from a witness's record, and the witnesses have it before it is announced. No token that is
wrongly accepted was found. But the witnesses' repair ignored the eras, which was [A16](bug-A16-disk-from-an-abandoned-history.md).
