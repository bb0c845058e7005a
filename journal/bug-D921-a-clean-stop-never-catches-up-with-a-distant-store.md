# D921. With a distant store, every clean stop takes ten seconds and exits with 1

**Fixed,** before any release had it. It came with the fix of A645, and that fix's independent tester found it.

- **How it showed.** At 50 ms a request, a clean stop said that the archive lacked its last commits, though it had them all.
- **Cause.** A stop waits until no cut is queued. It went on adding one every 100 ms, and such a store takes longer than that for each.
- **Fix.** Once a stop has made its last cut, it makes another only if that one turns out not to suffice.
- **Test.** The case `D921_with_a_distant_store_every_clean_stop_takes_ten_seconds_and_fails.py`.
