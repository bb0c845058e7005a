# D813. An asyncio service with deadlines never leaves a machine that is cut off

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** long after the shards had moved, a third of the calls still missed a deadline of 2 s.
- **Cause:** a worker that is cut off answers `PING`, and refuses a command only after its caller has gone. The blocking client asked nothing at all after a signal had interrupted a call.
- **Fix:** D722's fix mends asyncio, for workers as for gateways. The blocking client now asks the same question after an interrupted call, from a thread. TypeScript's calls cannot be cancelled, so they see the refusal.
- **Tests:** the case of D813, and `test_a_gateway_that_is_cut_off_is_left_although_a_signal_interrupts_every_call`.
