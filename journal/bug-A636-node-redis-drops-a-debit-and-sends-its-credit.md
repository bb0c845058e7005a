# A636. node-redis 6 drops a debit that waited 5 s, and sends its credit on the same session

**Fixed.** Independent testers of the gateway and of outside services each found it, with no fault.

- **How it showed:** with the manual's settings, a program queued more than could be written in 5 s. 100 gold became 130, and `SESSION WAIT` said that all was committed.
- **Cause:** node-redis 6 drops each call that it could not write within 5 s, and sends the next. No server sees the hole.
- **Fix:** the session port refuses its writes until `SESSION BEGIN` ([1030](1030-node-redis-needs-a-session.md)), and that refusal names the setting. The manual's settings turn the timeout off.
- **Cost:** default node-redis must move to the durable port. A program that sends `SESSION BEGIN` and keeps the timeout still has the hole.
- **Tests:** both cases of A636, which run the manual's code, and `they_are_known_by_their_names_or_by_an_opening_info`.
