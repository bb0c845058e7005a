# B60. After `WATCH` was refused, `EXEC` ran unguarded

**How it showed.** StackExchange.Redis does not read the reply to `WATCH`. At its defaults, 100 items were sold 147 to 753 times, with no error to any buyer.

**Cause.** A refusal spoke only for its own command. But some commands exist to change the meaning of later ones, and those ran with the old meaning.

**Fix.** The connection remembers each refused setup, whether it was unsupported, malformed, too large, shed or sent before the password (the gateway's `setup.rs`). Every command about a connection was considered:

| Refused | What the commands behind it would mean | Choice |
| --- | --- | --- |
| `WATCH` | An unguarded transaction | The next transaction aborts |
| `MULTI` | Commands that run singly | No data command runs |
| `SELECT` | Another database's keys, or its `FLUSHDB` | The same |
| `CLIENT TRACKING ON` | Reads that are cached for ever | The same |
| `CLIENT REPLY OFF`, `SKIP` | Replies paired with the wrong commands | The same, even after `REPLY ON`, since the extra replies are still there |
| `SESSION BEGIN` on a plain port | No order, no prefix, and no word of a rollback | The same |
| `SESSION RESUME`, which does not exist | A new session taken for an old one | The same |
| `SESSION BEGIN` on the session port | Replies wait for their commit, which promises more | Goes on |
| `SESSION RESET`, `ACK` | The old session, which refuses whatever it refused before | Goes on |
| `AUTH` | Nothing runs without the password, and there is one user | Goes on. Named users would change this |
| `HELLO` | RESP2, which each reply shows. Stock clients fall back this way | Goes on |
| `EXEC`, `DISCARD` with arguments | The transaction stays open and spoiled | As before |
| `WAIT`, `SUBSCRIBE`, `READONLY`, `CONFIG SET`, the rest of `CLIENT` | The same as ever | Goes on |

**Options not taken.** Closing the connection makes a stock client send its pipeline again, with the writes before the refusal. Opening a spoiled transaction for a refused `MULTI` would say `QUEUED`
to a client that had read the error, and drop its write in silence.

**Tests.** Nine of the ten in the gateway's `setup.rs` failed before the fix. The tenth shows that what stock clients try as they connect stops nothing. `a_select_that_was_shed_still_stops_the_commands_behind_it` covers shedding.
The simulator's players send none of these commands and no fault is involved, so no bug is planted.

**Changed tests.**
- `a_transaction_on_one_slot_is_one_operation` ran a transaction after a refused `WATCH`, which is the bug. It now first sees one abort.
- `the_commands_that_clients_send_unasked_are_understood` wrote after a refused `SELECT 1`. It now sees a write refused, and selects 0.
- The tests' `Client::connect` sends `SESSION BEGIN` to any port, and now sends `RESET` if that is refused.

**Cost.** Redis goes on in the old database after a refused `SELECT`, and we do not. A program that ignores one of these errors now gets more of them. A pooled connection whose `WATCH` was refused aborts one transaction of its next user.

**What is left.** A command of over a million arguments is refused as soon as its count comes. If its name has not come with that, it is not known to be a `WATCH`.
