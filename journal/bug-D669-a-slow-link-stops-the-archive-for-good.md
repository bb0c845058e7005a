# D669. No upload may take 30 s, so one burst stops the archive for good, and a backup fails

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** On a link of 3 MB/s, a burst of 150 MB was sent again and again, and a backup of one such shard always failed.

**Cause.** The timeout for reads ran from a request's start, so it limited a whole upload to 30 s.

**Fix.** An upload is timed by its progress ([Journal 1042](1042-a-store-that-is-far-slow-or-flaky.md)).

**Cost.** A silent upload of 8 MiB or more is given up after 94 s, in place of 30.

**Test.** `D669_*.py` in `tests/bugs/cases`.
