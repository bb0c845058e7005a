# D199. A clean stop refuses writes at once, which ends a socket.io server

**Open.** An independent check found it on 06706720.

- **Promise:** P244, and P38, by which `TRYAGAIN` and `INDOUBT` come only after `op_timeout_ms`. docs/clients.md admits the refusals, but the contract does not.
- **Trigger:** a node is stopped while a client goes on writing 1 KiB or more. socket.io's adapter does so for any broadcast of that size.
- **How it shows:** from the fifth second until the connection closes, each write gets `INDOUBT` at once. The socket.io server exits. redis-py, ioredis, node-redis, GLIDE and BullMQ all get the errors. The job `stops` of `outside/run.py` fails with "it gave up early".
- **Cause:** since [B87](bug-B87-clean-stop-cuts-pipeline-then-runs-twice.md), such a connection stays open for `OPEN_TIMEOUT` (9 s). But `begin_stopping_turn` (crates/gateway/src/connection/closing.rs) sheds all its commands from `RUN_TIMEOUT` (5 s), even new ones, and even a patient connection's.
- **Repeated:** 3 of 3. With broadcasts of 10 bytes, 0 of 2.

**Fixed in part.** Since [A162](bug-A162-clean-restart-resends-a-lone-credit.md), a library that repeats only unanswered commands is closed and not refused.
So is any patient connection, since older releases of ioredis give no name. That spares socket.io and BullMQ.

**What is left.** Other libraries, such as redis-py and GLIDE, still get the refusals. The gateway cannot tell their next command from the rest of a pipeline that paused. Neither of these was built:

| Option | Why not |
| --- | --- |
| Close them at the fifth second | A pipeline that pauses until then runs twice, which is B87 |
| Run their commands until the ninth | A write may need its whole timeout. If the gateway exits first, it is unanswered and runs twice |

**Tests.** `D199_a_clean_stop_refuses_the_writes_of_redis_py_at_once.py` shows what is left. The fixed part has `an_untimed_client_is_let_go_and_not_refused_even_if_the_gateway_stalls` in the gateway's tests, and
`D199_a_clean_stop_refuses_writes_at_once_and_ends_socket_io.py` in `tests/bugs/cases`.

The libraries that are spared are ioredis, iovalkey, node-redis and Lettuce, unless a watch or transaction is open.
