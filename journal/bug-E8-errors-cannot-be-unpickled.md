# E8. Python's errors cannot be unpickled

**How it showed.** A `RollbackError` that was raised in a process pool could not be read by the parent.

**Cause.** Unpickling gave the message to a constructor that takes other arguments.

**Fix.** An error is rebuilt from its message and fields, without its constructor.

**Test.** `test_an_error_reaches_another_process_whole` in `clients/python/tests/test_python.py`.

**Cost.** None.

**An independent attempt to break it.** By reading, every error's fields are plain data, so all of them survive.
