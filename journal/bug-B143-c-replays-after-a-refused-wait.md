# B143. In plain C, an action is replayed if its refused call was no command

An independent check found it on 8a31f413. It is what is left of [B138](bug-B138-native-replay-admits-a-second-call.md).

- **Promise:** "An action whose own calls have overlapped is not replayed" (clients/README.md, rule 2). Also P224 and P226.
- **How it shows:** B138's action, but it calls `tidemark_wait_committed`, `tidemark_set_timeout` or `tidemark_issued` first, and sends no credit if that is busy. The replay admits the call, and the credit is committed behind the failed debit. The action breaks rule 2, so this is a guard that fails, and a correct action is safe.
- **Repeated:** 2 of 2 with each call. It holds if the refused call is a command, a chain or a transaction.
- **Cause:** only `lease_to_send` (crates/c/src/session.rs:133) notes an overlap. C++ and C# note one for any call.
- **Proposed fix:** note it in `lease`. Another thread that polls `tidemark_issued` would then cost an action its replay, but the header already says to keep other code from the session.

**Fix.** As proposed.

**Test.** `B143_c_replays_an_action_after_a_refused_wait.py` in `tests/bugs/cases`.

**Cost.** In C, another thread's refused call costs an action its replay.
