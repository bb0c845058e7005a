# A33. A session that had seen more than its holder's view went on in a snapshot, and its missing debit was called committed

**Found by** an independent check of the native clients, on real processes. It is what the fix of [A11](bug-A11-snapshot-accepts-later-tokens.md) left.

**How it showed.** A game server was cut off, and a snapshot was taken. Another server committed a debit, and handed the session to the first. The cluster was started from the snapshot, and the link healed.
The credit committed, and the session was told that the debit had too. That happened in 3 runs of 3. The independent check then did the same with no token: one of a client's two drivers missed the last commit, and the session's next call went to that one.

**Cause.** A view includes any point of its own era, since it may only be behind. A token's point was checked once, as it was read. The lagging view then judged the snapshot by its own older point, and joined it.
A gateway had the same gap for a command, a wait or a question that it held while its view changed.

**Fix.** A session is lent to the core with the furthest point that it has seen (`Lent` in `crates/client/src/core/call.rs`), and the core checks that point whenever it sends or judges the session.
A view that lacks the point when the session arrives is confirmed first, since it may be behind a failover. The session then fails with a bad token, or in doubt if an attempt went unanswered.
A native session raises its point at every call, and a new token keeps a point that its writer's view lacks. A client whose drivers are in different histories ends as replaced.

**Tests.** `a_session_that_was_resumed_by_a_lagging_view_does_not_go_on_in_a_snapshot` and `a_client_whose_drivers_disagree_about_a_snapshot_runs_no_credit_there_and_ends` in `crates/client/tests/sessions.rs`,
and `a_token_that_is_ahead_of_the_view_is_judged_again_if_that_changes_while_its_command_waits` in the gateway's. All three failed before the fix. Neither of the independent check's cases runs the credit now.

**Cost.** A session and each call under way hold a point, and each step of a call compares two eras. That was not timed. Just after a change of leader, a session that moves to a driver which has not heard of it waits for a confirmation.

**What would not do.** Making `resume` wait until the view has reached the token would miss the second driver, and the C function must not wait. The first attempt compared the drivers only after a search had found something,
which a client with no gateway never does here. The second test showed that.

**An independent attempt.** A check made 52 starts from a snapshot, with 60 sessions that moved among gateways and four clients that were cut off. Nothing ran past a missing write, and nothing hung. But the fix had caused [D44](bug-D44-no-new-token-after-a-rewind.md).
