# D65. A long `LTRIM` on a healthy disk was too much work

**Found by** an independent check of the fix for [D56](bug-D56-trim-logs-what-it-keeps.md), on real processes. That fix caused it, and it was in no release.

**How it showed.** A trim of 2.6 million elements of 60 bytes to 750,000 got `ERR too much work` every time, with 277 MiB free.

**Cause.** The store chose to remove the elements one by one, at a price that left out their bytes and the name of the key. It was refused part way.

**Fix.** The price includes both, and the work that the request has already done. If that is too much, the list is built anew, as it was before D56.

**Test.** `a_trim_spares_the_log_only_if_it_can_pay_for_that` in `crates/store/src/tests/limits.rs`. It fails without the fix. The independent check's script now passes.

**Cost.** On a short disk, a trim first adds up the lengths of the elements that go. One that must build the list anew waits for room, like any command that logs much.
