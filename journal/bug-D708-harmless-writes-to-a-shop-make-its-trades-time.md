# D708. Harmless writes to a busy key make its trades time out

**Open.** An independent tester of trades found it in 0.4.0. No fix has been tried yet.

- **How it shows.** A few `HINCRBYFLOAT`s on another field of a busy hash make a fifth of its orders time out.
- **Cause.** `access::for_each` takes any write that it does not list for one that may break everything. A key's waiting chains then leave one at a time.
- **Likely fix.** Let each command's definition say what it may break, and wake all of a key's chains when it is free.
- **Work-round.** Keep other writes off a traded key, or use [simple steps](../docs/contract.md#simple-steps) for them.
- **Test.** The case `D708_harmless_writes_to_a_shop_make_its_trades_time_out.py`, which is expected to fail.
