# B13. TypeScript merges keys that have half a surrogate pair

**How it showed.** Two names that were cut in the middle of different emoji were one key.

**Cause.** UTF-8 has U+FFFD in place of any lone surrogate.

**Fix.** Such a string is a `TypeError`, as it is an error in Python and C#.

**Test.** "a string that UTF-8 would change is not sent" in `clients/typescript/test/options.test.ts`.

**Cost.** Each string argument is scanned.

**An independent attempt to break it.** By reading, every argument passes through the one check, also the names in an object or a `Map`.
