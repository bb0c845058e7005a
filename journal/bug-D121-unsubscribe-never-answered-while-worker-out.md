# D121. A last `UNSUBSCRIBE` is never answered during a cut

The independent check of ports found it on 3dcb6e1e.

**How it shows.** A connection's last UNSUBSCRIBE, and every command behind it, gets no answer for as long as its gateway cannot reach some worker.

Promise: P34, "a live gateway answers a command within about op_timeout_ms, whatever the cluster's state". Subscribers are closed after five silent seconds.

Trigger: a machine is cut off from the others, and in the next few seconds one of its clients leaves its last channel. The connection is then neither answered nor closed. One that stays subscribed is closed, and so can go elsewhere.

**Cause.** `unsubscribe` (gateway/src/pubsub.rs) holds its reply until every worker has confirmed, with no deadline, and `as_subscriber` puts off all later commands. Only `end_all_subscribers` (gateway/src/machine/messages.rs) ends such a wait, and it goes by `Topics::all_subscribers`, which has forgotten a connection that has no topic left.

**Fix.** A connection that has no subscription left gets its held replies when they are due, whether or not every worker has confirmed.

**Test.** `D121_unsubscribe_is_never_answered_while_a_worker_is_out_of_reach.py` in `tests/bugs/cases`. Also `the_last_unsubscribe_is_answered_in_time_though_a_worker_is_silent`.
