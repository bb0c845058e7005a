# B639. After a drain, GLIDE runs a batch on one key out of order

**Fixed.** An independent tester of the gateway found it.

- **How it showed:** after a drain, about half of GLIDE's batches `SET k 1` … `SET k 50` left an earlier value, for up to a minute.
- **Cause:** the drained worker closed GLIDE's connection. GLIDE then sent each command to a random worker, counting on `MOVED`, and those forwarded it instead.
- **Fix:** a drained worker keeps GLIDE's connection, and redirects it. Any worker that never had the shard redirects it even within a batch ([1033](1033-glide-with-an-old-list.md)).
- **What is left:** if the listed owner does go while GLIDE is idle, its first batch is scattered, as with Valkey. The owner runs its part before any server knows of the rest.
- **Test:** the case of B639.
