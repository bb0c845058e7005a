# B643. A token's `RETRY` of an order gets an outcome after its `DO` got `OOM`

**Fixed.** The simulator found it, and 0.4.0 called it a limit. An independent reader of the limits showed that it was a choice.

- **Cause.** Far past the memory limit, a token's `OOM` leaves no receipt. Another client could then run the order, and its key answered the retry.
- **Fix.** A token's order gets `OOM` only with a receipt. While there is no room for one, it gets `INDOUBT`. The simulator's checker no longer excuses the two answers.
- **Cost.** That session waits until the worker has room for a receipt.
- **Test.** `a_tokens_order_gets_no_outcome_once_it_has_got_oom`.
