# D46. `drain` returned for a needed witness whenever another problem hid that

**Found by** the independent check of the fix for [D42](bug-D42-drain-of-a-needed-witness.md), on real processes, in three runs of three with a stalled disk, and in one of three with a killed worker.

**How it showed.** `drain` was rightly waiting for a node that the store's machine needed as a witness. That node's disk stalled for 2 s, and `drain` said that it could be stopped. Stopping it took every shard out.

**Cause.** `drain` waits for some words to leave the status, and they were shown only where there was no other problem.

**Fix.** They are added to every shard's problem.

**Test.** D42's story now also stalls that disk, and requires the words throughout. It failed before the fix, and the independent check's case with the stalled disk now passes.

**Cost.** None.
