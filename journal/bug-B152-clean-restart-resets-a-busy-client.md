# B152. A clean restart resets a busy client, which repeats writes

An independent check of [A162](bug-A162-clean-restart-resends-a-lone-credit.md)'s fix found it on 9ff44ffa. Before that fix it took small values.

- **Promise:** a clean stop makes no client repeat a write (P167).
- **Trigger:** ioredis keeps writing while its event loop is busy for 0.3 s or more, and its node is stopped and started.
- **How it shows:** writes that were answered run twice, with no error.
- **Cause:** the gateway left 100 to 200 ms after the client's kernel had the last replies. The client's next write drew a reset, and Node dropped the replies that it had not read.

**Fix.** These libraries close their end once they have read to the end. If one has written without a token, the gateway waits for that, for as long as any other closed connection lingers.

**Cost.** A client that is frozen makes a stop last up to 5 s longer at the gateway, and as much at a worker: 11 s against 1 s with both kinds. One that reads nothing for all that time can still repeat writes, which the manual states.

**Test.** `B152_a_clean_restart_resets_a_busy_client_which_repeats_writes.py` in `tests/bugs/cases`.
