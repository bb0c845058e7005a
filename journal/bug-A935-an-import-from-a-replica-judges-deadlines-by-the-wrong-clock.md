# A935. An import from a replica judges deadlines by the wrong clock

**Fixed.** An independent tester of the import found it.

**How it showed.** With a replica whose clock was ten minutes ahead of its master's, no key with five minutes left arrived, the others lost ten minutes, and the import exited with 0.

**Cause.** A replica has its master's deadlines, but the import read the replica's clock, by which that also hides keys.

**Fix.** Each check that a replica is current also compares its clock with that of the master at the head of its chain. If they are a second apart, the import stops and names the master.

**Cost.** Such a replica is refused. **Test.** Its case.
