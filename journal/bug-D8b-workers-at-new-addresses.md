# D8b. A native client never finds workers that came back at new addresses

**How it showed.** The cluster was started on the same disks at other addresses, behind the same gateway address. Every call of an old client hung.

**Cause.** It asked the gateway for the workers only once.

**Fix.** The search of D8a. If the gateway's workers are of the client's own cluster, every driver takes them as its seeds, and sessions go on.

**Test.** `a_client_asks_its_gateway_again_when_the_workers_have_moved` in `crates/client/tests/sessions.rs`.

**Cost.** As for D8a.

**An independent attempt to break it.** By reading, a gateway or a stranger that names workers which cannot prove the secret changes nothing.
