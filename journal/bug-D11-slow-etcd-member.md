# D11. One etcd member that slows gradually stops the whole cluster

**How it showed.** One member's delay grew to 800 ms over eight seconds, and no command was answered from then on. The same delay at once did no harm.

**Cause.** The timeout is twice what the last call took, so it grew with the member, which was never left. A lease was over before it was granted.

**Fix.** While answers take over 150 ms, a call is first offered to another member twice a second, with 150 ms or half the last latency to answer. One that does is used from then on.
Simply moving on after each slow answer would wait out the long timeout at a dead member whenever the whole of etcd is slow.

**Test.** `a_member_that_has_grown_slow_is_left_though_it_answers_within_the_timeout` (`etcd/api.rs`).

**Cost.** While every member is slow, up to two calls a second are sent twice, and take that short wait longer.

**An independent attempt.** By reading only: a swap that goes to two members takes effect once and is known by its nonce, and a rival that is down costs one short wait
in half a second. Nothing was found.
