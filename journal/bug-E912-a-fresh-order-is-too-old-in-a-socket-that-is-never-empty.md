# E912. A fresh order is too old in a socket that is never empty

**Fixed.** Found by an independent tester of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), which caused it. No release had it.

**How it showed.** A session kept 3,000 small writes outstanding, each answered within 0.2 s. After 4 s, a `CHAIN ONCE` of 8 s got `TRYAGAIN`, and halted it.

**Cause.** Input was dated by when its socket was last empty, or else by what had been read 16 to 32 MiB earlier.

**Fix.** Four times a second, a gateway asks how much such a socket holds. What lies past that count reached its machine later, which is what the contract counts from.
A second without a read ends the counts until the socket is empty, since old input may then be waiting on the client's machine. Hang-ups are dated as before.

Reading ahead until the socket is empty was not tried. It would change how every flood is held back.

**Cost.** One system call for each count. While a connection is read steadily, an order's wait on its client's machine no longer adds to its age. The contract never counted that.

**Test.** [`an_order_in_a_socket_that_is_never_empty_is_dated_by_counts_until_its_reading_stalls`](../crates/gateway/tests/gateway/late.rs).
