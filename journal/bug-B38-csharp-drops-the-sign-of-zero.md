# B38. C# sent a negative zero as `0`

**Found by** reading.

**How it showed.** On Mono, `ECHO` of the double or the float `-0.0` gave `0`. Redis keeps that sign in a score of a set that is not packed, and so does Tidemark since [E26c](bug-E26c-negative-zero.md).

**Cause.** Mono writes both zeros as `0`, and the check of [B9a](bug-B9a-csharp-changes-doubles.md) compares with `==`, to which they are equal.

**Fix.** A negative zero is sent as `-0`.

**Test.** `clients/csharp/tests/Misuse.cs`, which failed before the fix.

**Cost.** None.

**The other clients.** By reading, Rust and C++ write `-0`, and Python writes `-0.0`. The TypeScript client leaves numbers to ioredis, whose methods it copies, and JavaScript writes `0`. So it sends what ioredis sends to Redis.

**An independent attempt.** By reading only. `INCRBY` refuses `-0`, so a negative zero that is passed where an integer belongs now gets an error.
