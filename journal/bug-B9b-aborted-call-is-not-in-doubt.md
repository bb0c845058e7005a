# B9b. After `Thread.Abort` a command has run, and nothing is in doubt

**How it showed.** A thread was aborted while its `INCR` waited. The command ran, `Resolve` said that nothing was in doubt, and the next command was
let through.

**Cause.** The abort is raised as the C call returns, when the C library has already ended the doubt.

**Fix.** The call and the copying of its reply run in a `finally` block, which an abort waits for. The session keeps the outcome until it is returned,
and until then everything but `Resolve` fails as unresolved. A queue starts and completes its calls in the same way. An abort in the caller's own
code, after the call has returned, is beyond the library; `Issued` then tells whether the command ran.

**Test.** `AnAbortedCommandIsInDoubtUntilItIsResolved` in `clients/csharp/tests/Misuse.cs`.

**Cost.** A few small allocations for each call. An abort also waits for the continuations that one completion runs.

**An independent attempt to break it.** By reading, an abort loses no outcome inside a blocking call or `Poll`. The README promised too much for an abort just after a call returns or as a queue starts one, and now gives the recipe with `Issued`. The longer lease in the test only covers the new step that stops the worker.

**A second attempt.** By reading, it found no outcome that is lost, or handle that is freed during a call.
