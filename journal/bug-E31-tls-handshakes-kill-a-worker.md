# E31. Strangers' TLS handshakes got a sound worker killed

**How it showed.** A stranger with no secret opened 1,000 connections to a worker, and then sent a `ClientHello` on each. With an RSA key of 2,048 bits the worker was killed as stuck in all six rounds.
Before [E17's fix](bug-E17-spinning-worker.md) it survived those, and was killed only with a key of 4,096 bits. Nothing was lost, but its shards were loaded again each time.

**Cause.** A poll accepted only 64 callers, but up to 1,024 could be waiting, and it signed for all that had spoken. None of that was announced as long work.

**Fix.** A poll takes at most 128 steps of callers' TLS handshakes, and the rest go first in the next. Each step is announced, and so are the bytes that TLS opens and seals.
The worker now survives six rounds with either key. Coordinators and relays share that code.

**Test.** `one_poll_signs_for_only_so_many_callers_and_announces_that_it_is_long` in `crates/wire/tests/net.rs` signed 200 times in one poll before the fix.

**Cost.** Such a burst still takes its processor time, in turns of up to a second with the larger key on a loaded machine. Links without TLS are not affected.

**An independent attempt.** It found [E38](bug-E38-stray-bytes-hold-up-tls-callers.md), and showed it with a test. The rest was read: no handshake is forgotten, since one that is put off stays queued and the next poll does not wait. Dialled and established links are never put off.
