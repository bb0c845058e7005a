# B629. So does a paused Go service, and the cookbook's `once`

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** a service was paused between two attempts. It made the next 13 s into a call whose order was kept for 10 s, and the order ran twice.
- **Cause:** the library looked at the time before it slept, and not after. So did the cookbook's `once`, whose redis-py also resent by itself. Sessions in Go, Python and TypeScript never looked, and a `RETRY` begins an order that has not run.
- **Fix:** no attempt is sent after half of the order's seconds, by either clock, since the monotonic one does not count a suspension. Go looks just before it writes to the socket. Python and TypeScript look before each attempt.
- **Cost:** a session whose order is still in doubt by then ends, with a final doubt ([1032](1032-the-go-library-gives-up-safely.md)).
- **Tests:** the case of B629, `late_test.go`, the scenario `a_named_trade_is_not_sent_after_half_of_its_seconds`, and `test_an_order_is_not_sent_again_after_a_suspension`.
