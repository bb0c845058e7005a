# E63. A wait for commit overran its timeout at a paused gateway

**Found by** an independent check of the clients, and then shown on real processes.

**How it showed.** With the gateways paused, Python's `wait_committed(0.1)` took the connection's whole `socket_timeout`, which is 10 s by default. With no `socket_timeout` it did not return.
The asyncio and TypeScript libraries did the same. Their comments say that a timeout bounds the wait.

**Cause.** The timeout was passed to the gateway, and limited when another attempt might start. Nothing ended an attempt that was under way.

**Fix.** A wait gives up on a gateway that is silent for 1.5 s past the wait's time, and returns false. A sound gateway may need a second of that to confirm its figure.
The blocking client drops that connection, and limits the making of a new one in the same way. The other two leave the request in its place, and drop its reply.
By reading, the Rust, C, C++ and C# libraries have no such bug, since they keep the deadline in their own process.

**Tests.** `test_a_wait_keeps_its_timeout_while_the_gateways_are_paused` and the one after it in `clients/python/tests/test_python.py`, and the last in `clients/typescript/test/options.test.ts`. All three failed before the fix.

**Cost.** A wait with a timeout returns false if its gateway is over 1.5 s late, where it might have returned true later. A connection that the blocking client opens for such a wait is not kept.
`patience_s` is unchanged: it limits when an attempt may start, so a command's last attempt still has its `socket_timeout`.
