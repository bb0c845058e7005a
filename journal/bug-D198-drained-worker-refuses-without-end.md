# D198. A drained worker refuses a busy client's commands without end

An independent check found it on 06706720.

- **Promise:** P85 and P38. A cluster port forwards commands after a move, and gives `INDOUBT` only in a fault, after `op_timeout_ms`.
- **Trigger:** `tidemark drain`, while a cluster client writes 1 KiB or more to that node at least every 250 ms.
- **How it shows:** `drain` succeeds after 20 s, and the cluster is `healthy`. Every write on that connection gets `INDOUBT` at once, and still did 20 s later. The cluster clients of ioredis, node-redis and GLIDE all met it.
- **Cause:** `retire` (crates/gateway/src/connection/closing.rs) stops the connection, so `refuses_commands` holds from the fifth second. `Stopping::end_turn` (stopping.rs) returns before it looks at `closes_at` unless the client has paused.
  A stopping gateway exits in the end, but a drained worker does not. No client lists the slots for that error.
- **Repeated:** 3 of 3. With values of 10 bytes, 0 of 2.

**Fix.** [A162](bug-A162-clean-restart-resends-a-lone-credit.md)'s fix lets ioredis and node-redis go with no error. Any other client, such as GLIDE, is now closed at the ninth second with every reply, whether or not it has paused.
redis-py, valkey-py and go-redis are still closed only at a pause. They always make one, and would repeat a pipeline that was cut.

**Cost.** An unknown library's pipeline that is still being sent after 9 s is cut. Its refusals from the fifth second are [D199](bug-D199-clean-stop-refuses-writes-at-once.md).

**Tests.** `an_unknown_client_that_never_pauses_is_let_go_with_every_reply` in the gateway's tests, and
`D198_a_drained_worker_refuses_a_busy_client_without_end.py` in `tests/bugs/cases`.
