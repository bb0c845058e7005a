# D129. Brief pauses use up a threaded Python program's descriptors

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** Python's blocking client keeps more connections after each hiccup of a worker, until the game server can open nothing.

Promises: clients/python/README.md ("The blocking client has a connection for each thread that is in a call").

Trigger: 64 threads share one client of a cluster with 16 workers, under the usual limit of 1,024 descriptors. One worker after another pauses for 0.4 s, which costs no rollback. The pauses may be days apart.

**Cause.** In a pause every thread ends up at that worker, with one connection for its call and one for its PING. _blocking.py and :169 keep a pool of each kind for each server, and never trim one. So the bound is twice the threads times the workers.

**Test.** `D129_python_threads_use_up_the_file_descriptors.py` in `tests/bugs/cases`.
