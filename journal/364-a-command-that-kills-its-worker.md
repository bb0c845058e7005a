# 364. A command that kills its worker

A gateway sent C15's script to each successor until its timeout, and a stock client would then have sent it again.

**Count in the sender.** It cannot tell which request was fatal, so all that were in flight at two deaths would end in doubt, even when an operator had killed the worker twice. And the client's own repeat would count from zero.

**Note it in the worker.** This was built. A store writes the hash of each command to a page that the supervisor hands from one process to the next, and clears it afterwards. A command that is found there after two deaths is refused for ten minutes, whoever sends it. Its neighbours in a request are sent again singly, and run.

Two rules spare a busy, harmless command. A suspect that runs to its end is cleared. And the supervisor clears the note if the worker was killed or paused from outside, so only crashes and hangs count. That leaves out the kernel's killing for memory, which looks like any other `SIGKILL`.

The count is each worker's own, so it starts again if the shard moves to another. It costs a hash of each command and two stores, which was not timed.
