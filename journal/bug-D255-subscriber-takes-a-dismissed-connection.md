# D255. A subscriber that takes a connection whose halt has ended fails for ever

**Open.** Only a pipeline of writes still causes it. It came with [halts that end](711-a-halt-ends-by-itself.md), and [an independent check](781-ports-and-chains-checked.md) found it.

- **Promise:** P30, the library "is then made to reconnect".
- **Trigger:** on the session port, a command halts a pooled connection, and the pool next gives it to a subscriber. The pool must be one that does not look at its connection first:
  valkey.asyncio 6.2 without libvalkey, or redis-py 7.4 with `protocol=3`. redis-py 8.2 looks.
- **How it shows:** every `get_message` raises `InvalidResponse`. Before halts ended, a halted connection could subscribe.
- **Cause:** a subscriber does not disconnect after an error, and its parser reads the invalid line again each time.

**Fixed for a lone command or transaction.** The invalid line is then held back until more input comes. If that is a `SUBSCRIBE`, the connection is closed instead, and the subscriber reconnects.

**Why the rest is open.** Behind a pipeline in which several writes had started, the line is still sent at once. Its client may be waiting for the replies to an end that is delayed, and would time out and send those writes again.
Once the line is sent, nothing that the gateway does reaches the parser.

**Tests.** Of the two cases of D255, `…_whose_halt_has_ended.py` guards the fix, and `…_that_a_pipeline_halted.py` shows the rest.

**What to do.** Give subscribers a client of their own.
