# E28. A node's check of its ports accepted a client and reset it

**How it showed.** `a_clone_dials_none_of_the_originals_addresses_and_is_a_cluster_of_its_own` failed once at a load average of 500. It connects as soon as the gateway's port accepts, and got "Connection reset by peer".

**Cause.** Before it starts its children, a supervisor checks that their ports are free by listening on each for a moment. A client that connected then was accepted, and reset. With the supervisor held up after each `listen`, the client of the older build is reset in the same way.

**Fix.** The check binds the port and does not listen. It costs nothing, and that test is unchanged.

**Test.** `a_port_that_is_being_checked_accepts_no_client` in `crates/server/src/node/mod.rs` fails if the check listens. A first version raced a client against the check, and passed without the fix.

**An independent attempt to break it.** By running, a port on which another process listens is still refused, with or without `SO_REUSEPORT`, and on the wildcard address too. It found nothing.
