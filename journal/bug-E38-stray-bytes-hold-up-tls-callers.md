# E38. Strangers' stray bytes held up the TLS handshakes of real callers

**How it showed.** It was found by reading [E31](bug-E31-tls-handshakes-kill-a-worker.md)'s fix, which caused it. With 400 strangers that had each sent one byte, a real caller's hello waited for four polls.
With a thousand that go on doing so, each of its two steps would wait for eight. On a busy worker that can outlast the second that a handshake may take, at almost no cost to the strangers.

**Cause.** Every read of an unfinished handshake counted towards a poll's 128 steps, however little it did.

**Fix.** A read counts only if it answers the hello, exchanges keys or ends the connection. So each caller counts at most twice, and a poll takes as many steps as its 64 new callers can ask for.
A caller that has exchanged keys is never put off.

**Test.** `strangers_that_send_a_byte_at_a_time_put_off_no_callers_tls_handshake` in `crates/wire/tests/net.rs` failed before the fix. E31's test still passes, and a real worker outlives six rounds of its case with the larger key, in TLS 1.3 and in 1.2. The delay was counted in polls, and not shown on real processes.

**Cost.** None. A burst of real hellos is still answered in order, so a caller behind it may run out of time and dial again, as it could before E31.

**An independent attempt to break it.** By reading, it found nothing. It tried a retried hello, a resumed session, and a caller that closes while it is put off. No client certificate is asked for, so no costly step follows the exchange of keys.
A read that is not counted is still announced as long work, so stray bytes lengthen that turn's allowance.
