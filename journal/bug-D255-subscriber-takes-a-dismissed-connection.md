# D255. A subscriber that takes a connection whose halt has ended fails for ever

**Open.** It came with [halts that end](711-a-halt-ends-by-itself.md), and [an independent check](781-ports-and-chains-checked.md) found it.

- **Promise:** P30, the library "is then made to reconnect".
- **Trigger:** on the session port, a command halts a pooled connection, and the pool next gives it to a subscriber. The pool must be one that does not look at its connection first:
  valkey.asyncio 6.2 without libvalkey, or redis-py 7.4 with `protocol=3`. redis-py 8.2 looks.
- **How it shows:** every `get_message` raises `InvalidResponse`. Before halts ended, a halted connection could subscribe.
- **Cause:** a subscriber does not disconnect after an error, and its parser reads the invalid line again each time.

**Why it is open.** Once that line is sent, nothing that the gateway does reaches the parser. It could be held back until more input comes, and left out if that is a `SUBSCRIBE`.
But a pipeline whose end is delayed would then time out, and be sent again.

**Test.** `D255_a_subscriber_takes_a_connection_whose_halt_has_ended.py` in `tests/bugs/cases`.

**What to do.** Give subscribers a client of their own.
