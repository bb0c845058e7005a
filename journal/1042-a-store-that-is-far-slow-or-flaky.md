# A store that is far, slow or flaky

**The problem.** Each caller believed the store's first answer. A lost reply, a 409, a silent connection or an upload of over 30 s ended a command, or stopped the archive for good (D662, D669, D673, E677).

**The rule,** in `Bucket`: every call can be repeated, and only a plain yes to a conditional write is believed. After any other answer the object is read, and its bytes decide.
Commands repeat a call for a minute from its first failure. A store that has never answered is more likely misnamed, so that fails at once. The leader and the archivers never give up anyway, and report each failure instead.

**Timing an upload.** The client's timeout for reads runs from a request's start.

| Option | Why not, or why |
| --- | --- |
| A deadline by size, at a fixed least rate | At 64 KB/s, a silent connection holds an object of 32 MiB for nine minutes. At 1 MB/s, slower links never finish |
| A deadline that doubles after each timeout | It fits any link. But an outage doubles it too, and the request that is silent when the store returns may then wait for an hour |
| **Send the body in pieces of 64 KiB, and time the gap between them** | Chosen. It needs a second HTTP client, since `object_store` hides its body's stream |

Only the last was built. The last pieces lie in the sockets' buffers unseen, so the gap allowed is 30 s, and up to 64 s more for 8 MiB at 128 KiB/s.
