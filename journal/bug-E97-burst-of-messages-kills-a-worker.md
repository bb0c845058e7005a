# E97. A burst of messages got a worker killed

**Fixed,** before any release. With 3,000 subscribers on a worker's port, one script published 6,000 messages of two bytes. The supervisor killed the worker as hung.

**Cause.** A gateway gave out all that it had heard in one turn, here 18 million messages. In a gateway's own process that only delays its clients. On a worker's thread it is a long turn that nobody announced.

**Fix.** A gateway stops after about 10 ms of such work and goes on in its next turn. If 256 MiB of messages pile up meanwhile, it disconnects its subscribers, as for any message that they may miss.
One message is still copied to all its subscribers at once, which is announced as a long turn. In the same burst, another client then waited 0.06 s at most.

**Tests.** `a_burst_for_many_subscribers_takes_many_turns_and_arrives_whole` and `a_thread_that_is_too_far_behind_with_its_messages_disconnects_its_subscribers`.
