# E812. A large value on a slow link leaves an asyncio or TypeScript session in doubt for good

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** a `GET` of 15 MB over 10 Mbit/s was cut off after 10 s, and so was every retry.
- **Cause:** the timeout counted from when the request was made. The blocking client counts from when bytes last moved.
- **Fix:** both now count silence, in either direction, also for a `PING`'s verdict ([1060](1060-the-libraries-connections.md)). The read takes 14 s.
- **Tests:** `test_a_value_may_take_longer_than_the_timeout_while_its_bytes_move`, and the first three of `server.test.ts`.
