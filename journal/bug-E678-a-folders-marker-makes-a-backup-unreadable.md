# E678. A folder's marker makes a sound backup unreadable

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** The empty object that consoles make for a folder made a sound backup unreadable.

**Cause.** It was listed as an object with no name, and all that was listed was fetched.

**Fix.** Listings leave it out, and only a backup's own files are fetched.

**Cost.** None.

**Test.** `E678_*.py` in `tests/bugs/cases`.
