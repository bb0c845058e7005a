# E155. Subscriptions take every worker far past its memory limit

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A user who may only subscribe takes every worker to over eight times its `max_memory`, with no data, and nothing is refused.

Promise: P45, a worker ends near its memory limit; subscriptions are not among the exceptions. P67: a gateway thread's subscriptions take 64 MiB, and its limits cost other clients nothing.

Trigger: 240,000 channels, as for one a player, at each of three ports. Every worker keeps all subscriptions of every gateway thread and every other worker's port, at about 800 bytes each. So the sum grows with the cluster, and is on each worker.

**Cause.** `Subscriptions` (store/src/messages.rs) has two nested B-trees for each topic. `Topics` (gateway/src/topics.rs) reckons 256 bytes, and bounds only one thread. No worker counts them.

**Fix.** A topic with one subscriber takes about 230 bytes. Workers count them with their data, and refuse any past a quarter of the limit ([472](472-bounding-subscriptions.md)).

**Test.** `E155_subscriptions_take_every_worker_far_past_its_memory_limit.py` in `tests/bugs/cases`. Also `a_subscription_that_workers_have_no_room_for_fails_whole_and_spares_the_others`.
