# B12. TypeScript's `resume(undefined)` starts a new session

**How it showed.** A token that had gone missing became a new session, which would be told of no loss.

**Cause.** `resume` and `session` share a function whose token is optional.

**Fix.** `resume` throws a `TypeError` for anything but a string.

**Test.** "a missing token does not start a new session" in `clients/typescript/test/options.test.ts`.

**Cost.** None.

**An independent attempt to break it.** By reading, an empty string is a bad token in TypeScript, and Python refuses `None`.
