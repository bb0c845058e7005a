# D164. One client's pattern stops every `PUBLISH`

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: nothing that a client sends harms another client (P48), and each of the gateway's limits "costs other clients nothing" (P67).

Trigger: no fault. One client, which needs only the right to subscribe, sends one `PSUBSCRIBE` with a pattern of 4 MB, well within the stated 64 MiB. From then on every other client's `PUBLISH` to a channel of 34 bytes, at any gateway, is refused as too much work. So is any transaction or script that publishes, and a chain commits its writes without its message.

**Cause.** `Subscriptions::publish` (crates/store/src/messages.rs) charges the publisher for matching everyone's patterns, and `check_room` (crates/gateway/src/topics.rs) bounds only their bytes for each thread, and not what matching them costs.

**Fix.** A channel is tried only against patterns with its prefix, and workers refuse a pattern that would take the weight of those past a bound ([472](472-bounding-subscriptions.md)). The worst patterns that are left cost a publisher about 2 ms for a channel of 34 bytes.

**Test.** `D164_one_pattern_stops_every_publish.py` in `tests/bugs/cases`. Also `crates/store/src/tests/subscriptions.rs`, and `a_subscription_that_workers_have_no_room_for_fails_whole_and_spares_the_others`.
