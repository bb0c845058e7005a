# C1. With TLS on, one stranger stops the cluster

**How it showed.** A caller with no secret finished the TLS handshake, and then sent valid records that carried no data. At a coordinator's, a worker's or a gateway's port, no write succeeded for as long as it went on.

**The cause.** `Stream::read` returned only with plaintext or an empty socket, so the event loop never came round again, not even to its timer for handshakes.

**The fix.** One read takes at most twice its room and 4 KiB from the socket. Polling is edge-triggered, so the stream says when it was cut short, and the hub, the gateway and discovery then read again in their next turn.
A caller that has not logged in is cut off after 16 KiB of records at a worker, relay or coordinator, and after 128 KiB at a gateway.

**What was passed over.** Closing a link whose records carry too little data needs no flag, but it would refuse a rightful client that pads its records.

**The test** is `one_read_takes_a_bounded_number_of_tls_records_however_little_they_carry`, in `crates/wire/tests/net.rs`. It failed without the bound.

**The cost** is one comparison for each read. A client that sends over 128 KiB before its password is cut off, where it used to get `NOAUTH` for each command.

**An independent attempt to break it.** It read every caller of `Stream::read`, and each is bounded. The gateway's bound also cut off rightful clients after `RESET`, which is [C10](bug-C10-reset-under-tls.md). The fuzz targets `stranger` and `handshake` now give a stranger's bytes to both kinds of listener. They do not speak TLS, which the tests cover.
