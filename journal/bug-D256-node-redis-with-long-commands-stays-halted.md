# D256. node-redis stays halted while its commands are long

**Fixed.** [An independent check](781-ports-and-chains-checked.md) found it.

- **How it showed:** default node-redis was halted on the session port, and went on sending 1 KiB at once. Each call got `HALTED`, long after the fault.
- **Cause:** the gateway took each long piece for the middle of a pipeline, whose credit node-redis would send on its next connection.
- **Fix:** node-redis [may not write](1030-node-redis-needs-a-session.md) before `SESSION BEGIN`, so its halt ends as soon as all is answered, on the same connection.
- **Test:** `a_library_that_may_not_write_goes_on_reading_on_the_same_connection`. The case went, since its writes are now refused.
