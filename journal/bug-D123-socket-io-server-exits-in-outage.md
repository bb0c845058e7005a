# D123. A network cut of 8 s ends a socket.io server's process

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** A fault of over 3 s ends the process of a socket.io server that uses the Redis adapter, and so drops all its players.

Promise: socket.io's adapter works unmodified.

Trigger: the server broadcasts while its gateway's machine is cut off for 8 s. It listens for `error` events, as the manual asks.

It needs node with socket.io, its Redis adapter and ioredis.

**Cause.** That of B90_bullmq_repeats_jobs_after_an_outage.py. PUBLISH gets INDOUBT, and the adapter does not catch the rejection. While Redis is away for as long, ioredis queues the commands.

**Fix.** The gateway knows the adapter's connections by their channels, and their commands [wait out the outage](550-patient-connections.md). So does a `SUBSCRIBE` at a gateway that has started in one.

**Cost.** Those connections are not answered within `op_timeout_ms` (P34).

**Tests.** `D123_socket_io_server_exits_in_an_outage.py` in `tests/bugs/cases`, and those of [B90](bug-B90-bullmq-repeats-jobs-after-outage.md).
