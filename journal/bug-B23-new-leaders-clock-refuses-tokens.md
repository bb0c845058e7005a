# B23. A gateway refuses live tokens before it knows the cluster's time

**How it showed.** The first test of [B17](bug-B17-slow-clock-kills-tokens.md) had to wait after it restarted the leader. In that moment a gateway whose wall clock was far ahead called live tokens expired. One that was far behind made tokens that were refused for good afterwards.

**Cause.** A new leader starts a clock from its own wall clock, and gives it up when a worker offers an older one. Gateways used the new clock at once, or their wall clocks if they had been told of none.

**Fix.** A leader grants no lease until its witnesses have answered, and each offers its clock as it joins. So a gateway trusts a clock only once a confirmation has followed it. Until then `SESSION NEW` waits, and so does a token that seems
to have expired. At the timeout they get `TRYAGAIN`, or `INDOUBT` for `DO` and `RETRY`. A native client confirms its view before it calls a token expired.

**Tests.** `a_live_token_is_not_refused_before_a_new_leader_has_taken_over_the_clusters_clock` and the one after it, in `crates/server/tests/gateway/tokens.rs`. Both failed before the fix. B17's test no longer waits.
`a_token_idle_past_the_ttl_is_refused` now gives its gateway a confirmation first, as any worker does.

**Cost.** `SESSION NEW` waits about 50 ms at a gateway that has just started, and gets `TRYAGAIN` there while there is no leader.

**Limit.** If the witnesses that answer first have all restarted too, the leader has no older clock to take, and B17's rule for a stop of the whole cluster holds until another worker joins.

**An independent attempt to break it.** It ran a gateway alone with no leader. `SESSION NEW` waits no longer than the timeout, and after one confirmation it is answered at once, as before. By reading, it waits again if the gateway takes another clock.
By reading too, `SESSION ACK` and a native client can still date a token by an unconfirmed clock, in the moment before a new leader gives it up. That matters only if its wall clock is behind by about `--session-ttl`.
