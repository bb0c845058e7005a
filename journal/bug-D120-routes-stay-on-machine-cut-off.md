# D120. The Python and TypeScript libraries stay on a cut-off worker, at 3 s a command

The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** While one machine is cut off from the others, every Python or TypeScript command on its old shards takes 3 s, with no end.

A route is "only ever a shortcut", and the gateways take whatever a worker cannot serve. P10.

Trigger: one machine of three is cut off from the other two, and game servers still reach all three. The cluster moves its shards within about a second. All settings are the defaults. The commands are timed from 5 s after that, for 20 s.

**Cause.** The old worker hears no new view, so it never says MOVED. It answers PING, and gives each command INDOUBT or TRYAGAIN after `op_timeout_ms`. _protocol.py and routes.ts count neither against it, and slots are listed again only for a command that has no reachable worker (_protocol.py, routes.ts). So the route is kept for as long as the cut lasts.

**Fix.** `INDOUBT` or `TRYAGAIN` from a worker counts as a failure of its route, so the library uses a gateway, and lists the slots again. A gateway that is [out of touch](352-gaps.md) refuses to list them.

**Test.** `D120_routes_stay_on_a_machine_that_is_cut_off_from_the_cluster.py` in `tests/bugs/cases`.

**Cost.** The commands that find this out still take one timeout.
