# B135. A replay of `run` admits a second call, so a credit runs behind its failed debit

An independent check found it. It is a sibling of A102.

**The promise.** P224: a second call on a session is refused, since it "could run a credit behind a failed debit". P226: a replay gives the action what it got before.

**How it shows.** In asyncio or TypeScript, an action starts a debit and a credit together, with `gather` or `Promise.allSettled`, and then sends a third command.
The debit gets `INSUFFICIENT`, and the credit is refused, as promised. A rollback takes only the third command. In the replay the credit runs and is committed, so gold is made. It does so every time.
The action breaks rule 2, so this is a guard that fails, and a correct action is safe.

**The cause.** A logged command is answered with no pause, so its call is over before the second begins (`clients/typescript/src/action.ts:97`, `clients/python/tidemark/_action.py:69`).
The refusal of the second call is not in the log.

**A proposed fix.** Let a replayed call hold the session for one turn of the event loop, as a sent one does. It was not tried.

**Fix.** No pause could give a replay the first run's timing. So an action whose calls have overlapped is not replayed, and its caller is told of the rollback. Rust's types forbid the overlap. C, C++ and C# followed in [B138](bug-B138-native-replay-admits-a-second-call.md).

**Test.** `B135_a_replay_admits_a_second_call.py` in `tests/bugs/cases`.
