# B8a. One Ctrl-C loses a trade's gold

**How it showed.** An interrupt in the first millisecond of the Python example's `trade` left the debit done and the credit refused, because the
client was closed under it.

**Cause.** The interrupt came while the executor started its thread. The executor did not know that thread yet, so nothing waited for it.

**Fix.** The work runs under a built-in lock, in a thread that one built-in call starts. However `trade` ends, it first takes that lock and calls the
work off. So the trade has ended or will never begin. An interrupt during that wait is raised afterwards. TypeScript has no interrupts.

**Test.** `test_a_trade_interrupted_anywhere_has_ended_or_will_never_begin` in `clients/python/tests/test_python.py` interrupts at every call and
return.

**Cost.** The example is longer.

**Not chosen.** Starting the executor's thread first closes this window, but its futures take their locks in Python code, where an interrupt can leave
one held.

**An independent attempt to break it.** By reading, it found no moment at which an interrupt leaves the work running with nothing waiting for it.

**A second attempt.** By reading, it found nothing, also with a second interrupt during the wait.
