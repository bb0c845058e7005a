# B138. In C++ and C#, a replay of `run` admits a second call, so a credit runs behind its failed debit

An independent check of [B135](bug-B135-replay-admits-a-second-call.md)'s fix found it, in the libraries that the fix left out.

- **Promise:** P224: a second call on a session is refused, since it "could run a credit behind a failed debit". P226: a replay gives the action what it got before.
- **How it shows:** an action starts a debit on a queue, polls once, and starts a credit, which is refused as busy. The debit gets `INSUFFICIENT`. A rollback takes only a third command. In the replay the credit runs and is committed, so gold is made. The action breaks rule 2, so this is a guard that fails, and a correct action is safe.
- **Repeated:** 3 of 3 in each library. With no rollback there is no credit. C has the same code, and was not run.
- **Cause:** a logged command is answered at once (crates/client/src/api/action.rs:161), so one poll frees the session. The log never hears of the refusal (crates/c/src/session.rs:113, clients/cpp/tidemark.hpp:186, clients/csharp/Tidemark.cs:299).
- **Proposed fix:** as for B135, do not replay an action whose own calls have overlapped. The wrappers refuse before the C library is called, so they must note it themselves. They can then abandon the action and wait for commit, which tells of the rollback. C needs a flag in `Slot`.

**Fix.** The action's log has the flag, and the C library sets it when it refuses a command as busy. C++ and C# set it through `tidemark_note_overlap`, but only for the action's own calls, so that a stranger's refused call costs no replay.

**Test.** `B138_a_native_replay_admits_a_second_call.py` in `tests/bugs/cases`.

**Cost.** Such an action is told of the rollback, as in Python and TypeScript.
