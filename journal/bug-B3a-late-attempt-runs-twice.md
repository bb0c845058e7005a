# B3a. A repeated `DO` ran twice if its first attempt was over 30 s late

**How it showed.** A `DEBIT` waited in a paused gateway, and a stock client sent it again to another. After 40 s and 260,000 other writes to the shard, the first attempt ran too.

**Cause.** A busy shard drops tombstones after 30 s, and a write with no receipt and no tombstone looked new.

**Fix.** A shard keeps the newest stamp of any tombstone that it has dropped, in its log and in every step of a snapshot. It *doubts* a `DO` that is no newer, unless the
session has a receipt there: it changes nothing and answers `INDOUBT`. Only a live caller goes on to send `RETRY`, which runs. The Python and TypeScript libraries renew a token
that has been idle for 20 s, so they seldom need to.

**Tests.** `a_write_whose_tombstone_has_been_dropped_does_not_run_again` in the worker, `a_token_that_is_no_newer_than_a_dropped_tombstone_is_doubted_through_restarts`,
and the model in `crates/dpr/tests/model/retry.rs`, which now drops tombstones under a repeat. The simulator's token players send answered `DO`s again at any later time,
and some runs keep tombstones for under 100 ms. It catches the planted bug "trust a token from before a dropped tombstone", which is the old behaviour.

**Cost.** A new entry in the log and in snapshots, which older releases cannot read. A doubt costs its session one `INDOUBT` and one commit, and leaves a pin
of 95 bytes until the session expires. With a pin there, that shard does not doubt the session for its age again. On a shard that took 20,000 token writes a second, 200 tokens of each age gave:

| The token's age | 10 s | 20 s | 29 s | 31 s | 35 s | 45 s | 45 s, and then renewed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Writes that got `INDOUBT` | 0 | 0 | 0 | 200 | 200 | 200 | 0 |

The libraries do not know the age of a token that they resume, so its first write may take a retry, which the application does not see.

**An independent attempt to break it.** A review of dropped tombstones through snapshots, loads and renewals found nothing. The checker excused every `INDOUBT` of a token's write in runs that drop tombstones early. It now excuses none at a shard where the session has a pin.
