# B814. C#'s `Run` says "not sent" of an action whose debit runs

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** `Run` with an async action threw the status `Busy`. The debit ran, and the credit was refused.
- **Cause:** such an action returns at its first `await`. Ending it was then refused like any second call. C++'s `run` did the same with a call on a queue.
- **Fix:** C# refuses an action that is async or returns a task, before calling it. In both, an action that returns with a call under way ends in a final doubt.
  So does one in C# that has disposed of its session. They cannot wait for the call, as Python does, since it may need the same thread to poll its queue.
- **Cost:** an async action that never really waited used to work, and is now refused.
- **Tests:** `RunNeverSaysThatACommandUnderWayWasNotSent` in `Misuse.cs`, and the end of `misuse.cpp`.
