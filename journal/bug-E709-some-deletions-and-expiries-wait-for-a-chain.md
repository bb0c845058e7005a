# E709. Some deletions and expiries wait for a chain

**Open.** An independent tester of trades found it in 0.4.0. No fix has been tried yet.

- **How it shows.** `HGETDEL`, `HEXPIRE`, `DELIFEQ`, `GETEX`, `LMPOP`, `ZMPOP` and `ZREMRANGEBYLEX` wait for a chain that holds their key.
- **Cause.** `access::for_each` lists removals by name, and lacks these.
- **Likely fix.** Let each command's definition say what it may break.
- **Work-round.** Use `HDEL`, `EXPIRE`, `GETDEL` or `LPOP`.
- **Test.** The case `E709_some_deletions_and_expiries_wait_for_a_chain.py`, which is expected to fail.
