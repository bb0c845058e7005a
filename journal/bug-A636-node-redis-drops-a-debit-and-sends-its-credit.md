# A636. node-redis 6 drops a debit that waited 5 s, and sends its credit on the same session

**Fixed.** Independent testers of the gateway and of outside services each found it, with no fault.

- **How it showed:** with the manual's settings, a program queued more than could be written in 5 s. 100 gold became 130, and `SESSION WAIT` said that all was committed.
- **Cause:** node-redis 6 drops each call that it could not write within 5 s, and sends the next. No server sees the hole.
- **Fix:** the session port refuses its writes until `SESSION BEGIN` ([1030](1030-node-redis-needs-a-session.md)), and that refusal names the setting. After it, the gateway reads node-redis ahead, and halts its session sooner than keep it waiting for 5 s. The manual's settings turn the timeout off, and say so by the client's name.
- **Cost:** default node-redis must move to the durable port. A program that sends `SESSION BEGIN` and keeps the timeout still has the hole if its own link or event loop holds a call up.
- **Tests:** one case of A636 runs the manual's code, and the other that of 0.4.0. Also `a_session_of_node_redis_is_halted_before_it_would_drop_a_call` and `they_are_known_by_their_names_or_by_an_opening_info`.
