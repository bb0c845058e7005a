# A195. `import` verifies an empty copy if the source's `INFO` lists no database

An independent check found it on 17b4b48b.

- **Promise:** operations.md, Import from Redis: "Move the clients once it exits with 0".
- **How it shows:** `imported 0 keys`, "verified" and status 0, from a server whose `INFO keyspace` is empty or out of date. The report names Garnet and Kvrocks. Neither was run: a relay before Redis stands in for them.
- **Cause:** only `INFO keyspace` said which databases to read.

**Fix.** Each pass also selects every database that `INFO` leaves out, until the server refuses a number, and scans it for a first key. A server that accepts an impossible number ignores `SELECT`, so only its database 0 is read. Otherwise it would be copied sixteen times.

**Cost.** Two round trips for each empty database, in each pass.

**Test.** This bug's case.
