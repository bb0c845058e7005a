# D129. Brief pauses use up a threaded Python program's descriptors

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** After ten brief pauses of workers, a program with 64 threads could open no file.

**Cause.** Every waiting thread made a connection and a ping of its own, and all were kept.

**Fix.** Threads share one ping for each server, and idle connections have a bound. See [381](381-pythons-own-io.md).

**Tests.** `D129_python_threads_use_up_the_file_descriptors.py` in `tests/bugs/cases`.

**Cost.** A program with hundreds of threads that all fall idle must connect again.
