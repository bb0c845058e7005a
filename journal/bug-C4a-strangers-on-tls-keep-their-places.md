# C4a. With TLS, strangers keep every place at a gateway

**How it showed.** Callers with no password let their `NOAUTH` replies fill the socket, and then did nothing. Long after their 30 s, every rightful client got "max number of clients reached".

**The cause.** At 30 s the gateway gave such a connection up, and no longer counted it as a stranger. But the driver closed no socket while TLS had records to send, which was for ever.

**The fix.** A connection that has been given up is owed nothing more, so it is shut whatever TLS still holds. This covers every reason for giving one up. It costs nothing.

**The test** is `a_stranger_whose_time_is_up_is_let_go_though_tls_has_records_for_it`, in `crates/server/src/gateway/driver.rs`. It failed before the fix.

**An independent attempt to break it.** By reading, a stranger's 30 s run on after `QUIT`, and one that lingers is still shed. The monitor's port keeps at most 64 callers, for 5 s and 8 KiB each. It found nothing.
