# A686. An import drops live keys if the source's clock is behind, and calls them verified

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** The source's clock was ten minutes behind, and its keys had five to live. The import called 100 keys verified, and the target had none.

**Cause.** Deadlines were copied as they were, and judged by the command's own clock, which excused the missing copies. From Redis before 7.0 that clock also shifted every deadline.

**Fix.** The import reads each server's clock, and puts every deadline of a key or field in the target's time. Its own clock only measures spans. Differences count in whole seconds, so clocks that agree give exact deadlines, and a second run finds the same shift. A clock that is set during a pass fails the run.
Refusing was the other choice. But the operator would then set the source's clock forward, and so expire those keys there too.

**Cost.** Six round trips for each server and pass. The target's time is its gateway's, so the nodes' own clocks must still agree. **Test.** The case A686.
